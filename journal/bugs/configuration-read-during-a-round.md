# Reading the configuration during a round stopped the next one

**Found by** an independent test of the fix for restarted members.

**Symptom.** After `get_attachment` in round 1 and a new revision, round 2's `start_round` raised `training_config_changed`.

**Cause.** The process remembered the revision of the unfinished round after that round had ended.

**Fix.** Saving the update forgets it.

**Test.** `test_configuration_that_was_read_during_a_round_does_not_stop_the_next`.
