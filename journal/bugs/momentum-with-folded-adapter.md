# The round momentum corrupted a frozen weight

**Found by.** An independent test of the clients and connectors.

**Symptom.** With a folding adapter in eval mode and no mean step, the published frozen weight moved by 54% of its norm
in one round.

**Cause.** `extrapolate_model` moved the adapter while it was folded, so `train()` subtracted another product than
`eval()` had added.

**Fix.** It switches to training mode first, as the mean step's branch does. Folding still rounds the weight, by 1e-7 in
that case, so such a weight is not omitted from the upload.

**Test.** `test_round_momentum_keeps_the_frozen_weight_of_an_adapter_that_is_folded` in
tests/torch/test_model_isolation.py.
