# Every update of a `loralib` model was refused

**Found by.** An independent test of the clients and connectors.

**Symptom.** `finish_round` raised `missing_tensor` after the training, for every member.

**Cause.** A module that folds its adapter in `eval()` was recognised by a change of its values. An untrained adapter is
zero, so `derive_spec` traced the folded module, and gave it other layer kinds than the trained one has.

**Fix.** Any write to a parameter during the mode switch counts, whether or not it changes a value.

**Test.** `test_folding_adapter_has_the_same_spec_before_and_after_training` in tests/torch/test_model_isolation.py.
