# A prune and a rollback lost an absent member's contribution

**Found by.** Earlier trials and the project's records.

**Symptom.** After `prune` and a withdrawal, the next merges lacked the absent member's carried update.

**Cause.** The rollback selected updates that the prune had deleted.

**Fix.** No merge reads an earlier round's update. What an absent member taught stays in the base, which a prune keeps.
The original reproduction requires a carried update, so it no longer applies.

**Cost.** See [cross-version-privacy.md](../design/cross-version-privacy.md).

**Test.** `test_exclusive_class_survives_a_prune_a_withdrawal_and_two_absences` in `tests/torch/test_absent_classes.py`.
