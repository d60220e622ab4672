# K84: the operator's actions left wrong statuses

**Found by.** An independent test of the version statuses of e9feae8.

**Symptom.** After `approve` at 86%, reports approved 84.5%, although the best version had 90%. A rollback to a rollback
left the abandoned model approved. Removing the last member without a report deferred the review by a round.

**Cause.** The accumulated decrease was read only from versions that reports had approved. A rollback withdrew the
merges between two numbers, but not the models of rollbacks between them. The coordinator repeated reviews only after a
seal or a publication.

**Fix.** A decrease that the operator approved counts up to the whole tolerance of 2%. Counting it in full was rejected:
after the operator accepts a fall of 10%, for example from a harder catalog, every equally good successor would be
withdrawn. A rollback withdraws each newer model that was published between the two numbers. Any change of the
federation repeats the reviews.

**Test.** `test_decrease_that_the_operator_approved_leaves_no_tolerance` and the two tests after it in
tests/api/test_version_status.py.
