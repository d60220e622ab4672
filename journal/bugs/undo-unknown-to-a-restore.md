# A restore that knew no earlier undo made current records look outdated

**Found by** a review of the storage and recovery code.

**Symptom.** A restore with `--undo-revocations` was followed by a plain one that no informed node answered. A
federation was then deleted. The third restore read an informed node's old record, and brought the federation back.

**Cause.** A record counted as current only if it had the id of every undo.

**Fix.** A record also counts if its node has run after a recovery that is later than all that the informed node had
seen at the undo. If only outdated records answer, nothing shows the undo, and the restore repeats their deletions
unless it gets `--undo-revocations` again. That case is open: its input equals that of a restore after a deletion that
was never undone, which must repeat it. Waiting for every node would block each restore that follows the loss of one.

**Cost.** Two fields in the record.

**Test.** `test_record_of_a_restore_that_knew_no_undo_repeats_its_deletion`, and for the open case
`test_restore_with_only_outdated_records_keeps_a_federation_whose_deletion_was_undone`.
