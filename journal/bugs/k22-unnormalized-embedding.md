# K22: an unnormalised embedding model is taken for a classifier

**Found by.** The project's records.

**Symptom.** Without `loss_function`, `create_update` gives it the importance of a softmax over its outputs.

**Cause.** If all labels are below the output's width, the same model and data are also a valid classifier with an
untrained head. The call does not see the training loss.

**Open.** No rule on those arguments can refuse one and accept the other.

**Test.** `test_unnormalized_embedding_model_with_labels_below_its_width_is_refused` in tests/torch/test_other_tasks.py
is expected to fail.
