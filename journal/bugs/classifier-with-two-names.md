# A classifier with two names failed `finish_round`

**Found by** an independent test of the clients.

**Symptom.** With `self.head = self.network[-1]`, Kronecker importance and a base, `finish_round` raised `TypeError` after the training.

**Cause.** `FeatureCollector` passed all class tensors to `linear`, including the aliases.

**Fix.** It passes the weight and bias of the classifier's layer.

**Test.** `test_round_publishes_if_the_classifier_has_two_names` in tests/torch/test_member_aliases.py.
