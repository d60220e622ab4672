# A recovery ignored a current revocation record

**Found by** an independent test of the fixes to the restore.

**Symptom.** A restore with `--undo-revocations` was followed by a plain one, and two nodes began new records. They alone saw a
later `federation delete`. The next restore brought the federation and its tokens back.

**Cause.** The second restore lost the first one's audit entry. The new records never had its id, so they counted as older
than the third node's record.

**Fix.** A restore's audit entry lists the ids of all earlier such restores that a record knows, as `undo_ids`.

**Cost.** One more field in that entry. The ids are not passed on if [no node that knows them answers](undo-unknown-to-a-restore.md).

**Test.** `test_record_that_began_after_undo_revocations_repeats_its_deletion`.
