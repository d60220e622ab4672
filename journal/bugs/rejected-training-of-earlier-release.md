# A rejected training of SDK 0.4.0 was uploaded again

**Found by.** An independent test.

**Symptom.** The operator rejected an update. The member upgraded, loaded that training's checkpoint, and uploaded it again.

**Cause.** Rejected trainings are recorded by id, and the checkpoints of 0.4.0 have none.

**Fix.** The rejection of a training that 0.4.0 began is recorded under a fixed id, which stands for every checkpoint without one.

**Cost.** None. A rejection that the `start_round` of 0.4.0 has already handled leaves no record, so its checkpoint still loads.
That call has also begun a new round, whose valid checkpoints have no id either, so refusing all of them would end its resumption.

**Test.** `tests/torch/test_member_lifecycle.py::test_checkpoint_of_a_rejected_training_of_an_earlier_release_is_refused`.
