# `load_version` in the body of `iterate_rounds` discarded the training

**Found by** an independent test.

**Symptom.** A loop that refreshed the stores' model after its training never uploaded anything, and logged nothing.

**Cause.** `load_version` ends a round, and the loop took that for a call of `finish_round`.

**Fix.** Within the loop, the call finishes the round first. While the weights are unchanged, it is refused, and the round continues.

**Test.** `test_load_version_in_the_round_loop_uploads_the_training_first`.
