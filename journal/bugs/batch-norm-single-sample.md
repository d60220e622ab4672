# A BatchNorm without running statistics got a batch of one sample

**Found by** an independent test of the clients with common training loops.

**Symptom.** With `BatchNorm1d(track_running_stats=False)`, personalisation raised `ValueError`. So did scoring, if the last batch had one sample.

**Cause.** Such a layer uses batch statistics in eval mode too, and torch refuses one value per channel. `create_update` computes them itself.

**Fix.** For such a model, personalisation, scoring and the check of the label order append a batch of one sample to the previous batch.

**Cost.** For such a model, one copy of each batch.

**Test.** The `without_running_statistics` tests in tests/torch/test_short_batches.py.

**Still open.** A single sample with no larger batch of its shape before it, such as the only held-out sample (`xfail`).
Normalising it alone would give logits that do not depend on the input, and so a wrong score instead of an error.
