# K22: an unnormalised embedding model is taken for a classifier

**Found by.** The project's records.

**Symptom.** Without `loss_function`, `create_update` gives it the importance of a softmax over its outputs.

**Cause.** If all labels are below the output's width, the same model and data are also a valid classifier with an
untrained head. The call does not see the training loss.

**Fix.** `Member` sees the first step's gradient, and [refuses](../design/member-ambiguity.md) one that no softmax gives. No rule on
the arguments of `create_update` can refuse one and accept the other, so the manual states that limit.

**Test.** `test_embedding_loss_without_loss_function_is_refused_in_the_first_step` in tests/torch/test_member_environment.py.
