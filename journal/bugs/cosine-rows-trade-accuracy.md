# A cosine head on a frozen backbone lost up to 26 points for its confidence

**Found by** a comparison of heads on pretrained features.

**Symptom.** On frozen features with a large common part, a cosine head was far less accurate than a linear one, and still underconfident.

**Cause.** The merge turns the discriminant's rows until unit rows reach the calibrated deviation. If the head's scale cannot reach it, the search ended at the largest turn, whatever that cost.

**Fix.** With a frozen backbone, a turn may cost 2 points on 1,024 simulated samples. The limit was chosen on seed 0. Version 2 of seeds 200 to 202, with 40 classes and the scale 30:

| Frozen features | Accuracy before, after | Mean confidence before, after |
| --- | --- | --- |
| Three blocks of DINOv2, on rendered products | 28.9, 46.1 | 12, 7 |
| Three stages of ResNet-18, on the same | 37.8, 53.3 | 19, 8 |
| `spectrum` of `benchmarks.class_coverage` | 73.8, 100.0 | 48, 11 |
| `frozen`, whose version 1 rose from 80.4 to 85.0 | 87.1, 88.6 | 84, 85 |

**Rejected.** A limit of 6 points for a trained backbone, on seed 0 of `benchmarks.heads exchanges`: exchange 4 rose from 76.8 to 78.0 with a cosine head, but fell from 73.6 to 72.5 with ArcFace.
The calibration error of exchange 1 rose from 0.06 to 0.25.

**Cost.** Such a head is more underconfident; a larger scale corrects that. Each tested turn classifies the simulated samples once.

**Test.** `tests/torch/test_cosine_head.py::test_head_on_frozen_features_has_the_accuracy_of_a_linear_one`.
