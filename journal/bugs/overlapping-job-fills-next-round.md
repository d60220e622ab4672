# A second job's update entered the next round

**Found by.** An independent test.

**Symptom.** If the first job's upload had closed its round, the duplicate was merged next, and the member's real update was
refused.

**Cause.** Only a round with an accepted upload refused a second one.

**Fix.** An upload names its training's start version. A node refuses it if a later version has an input of the member.
`start_round` does not continue such a round.

**Cost.** One manifest read per missed version.

**Tests.** `test_training_that_overlaps_a_merged_one_is_refused` in tests/client/test_repeated_trainings.py;
`test_overlapping_job_is_refused_after_its_round_was_published` in tests/torch/test_member_lifecycle.py.
