# An earlier backup of the same history counted as diverged

**Found by** an independent test of the recovery's ancestry.

**Symptom.** With `--keep-versions`, the restore of a backup from before a recovery by 0.4.0 failed with `sources_diverged`, although all logs were intact and later.

**Cause.** Without a recorded ancestor, a state continues another if it has all of its audit entries. History pages take the routine entries out of the store.

**Fix.** A state may lack a routine entry that is older than its last audit page. Ignoring all routine entries was rejected: a backup whose only later change is an
approval or a new class would be dropped silently, also in a cluster without pages. The test for outdated logs still counts every entry.

**What remains.** A node of 0.4.0 does not report its last page, so its log may lack any routine entry. A log reports no actions, so a later state must have every
entry of a log from before such a recovery.

**Tests.** `test_backup_whose_audit_entry_has_moved_to_a_history_page_has_not_diverged`, `test_logs_may_lack_only_a_routine_audit_entry_that_precedes_their_last_page`,
and on real nodes `test_logs_continue_an_earlier_backup_whose_audit_entry_they_have_in_a_page`.
