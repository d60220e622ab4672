# A restart sent a rejected training again

**Found by.** An independent test.

**Symptom.** A job that was killed before it recorded its receipt undid the operator's rejection. A job that resumed an
earlier checkpoint of the same base did too.

**Cause.** Neither the upload nor the checkpoint identified the training.

**Fix.** Each training has a random id. A node refuses a rejected one, callbacks resume only their own training's
checkpoints, and a plain loop refuses a rejected one's.

**Cost.** One metadata key per upload of a `Member`.

**Tests.** `test_restart_without_the_receipt_does_not_undo_the_operators_action` and
`test_checkpoint_of_a_rejected_training_is_refused` in tests/torch/test_member_lifecycle.py;
`test_checkpoints_of_a_rejected_training_are_ignored` in tests/integrations/test_ended_trainings.py.
