# Three kinds of model failed in their first round

**Found by** an independent test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With two averaged heads, `derive_spec` recorded one, and `finish_round` refused after the training. | The check for other paths to the logits passed a second product of the same features. | It passes no other product, so class names are refused at once. |
| An untrained MobileNetV2 ended in SciPy's `ValueError`. | The float32 products of its tiny features underflowed, which gave negative variances. | Such features count as constant. |
| Without an initial model, a head with one column per class raised `wrong_shape`. | The member's own rows were cut on axis 0. | They are cut on the class axis. |

**Tests.** In `tests/torch/test_round_trainer.py`, those of averaged heads, underflow and columns.
