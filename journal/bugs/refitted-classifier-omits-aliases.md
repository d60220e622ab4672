# The refitted classifier omitted the classifier's aliases

**Found by** an independent test of the SDK.

**Symptom.** With `self.head = self.network[-1]`, the refitted model kept the base's tensors under the alias, and `load_model` could overwrite the refit
with them. After `catalog add`, `start_round` and `load_version` raised `invalid_class_names` for members with a `validation_loader`.

**Cause.** The refit task returned only the layer's own tensor names.

**Fix.** It returns the same names as the task that publishes the layer, including the aliases. Only algorithm 3 refits.

**Cost.** The file holds one more copy of a tensor per alias. Without an alias, its bits are unchanged.

**Test.** `test_round_publishes_if_the_classifier_has_two_names` in tests/torch/test_member_aliases.py.
