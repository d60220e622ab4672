# A pending upload brought a rejected training back

**Found by.** A reading of the code.

**Symptom.** Two jobs sent updates of one training. The operator rejected the first while the second was in transfer, and the second was accepted.

**Cause.** Only the start of an upload checked the training.

**Fix.** The upload records its training's id, and the commit repeats that check.

**Cost.** Two more reads, only for a member that has a rejection in the round.

**Test.** `tests/client/test_repeated_trainings.py::test_pending_upload_is_refused_if_its_training_is_rejected_meanwhile`.
