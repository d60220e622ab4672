# A round's only input replaced the model although it was late

**Found by.** An independent test of the merge's fixes.

**Symptom.** With a quorum of 1, one update from version 0 in round 4 lowered the accuracy from 78% to 36%.

**Cause.** A tensor that is [identical in all inputs](k77-identical-tensor-rebased.md) is not rebased. With one input, every
tensor is.

**Fix.** A single input is always rebased. Two such merges now give 71% and 69%, instead of 15% and 28%.

**Cost.** None.

**Test.** `test_only_input_of_a_round_is_rebased` in `tests/merge/averaging/test_late_inputs.py`.
