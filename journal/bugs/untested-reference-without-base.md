# A merge without a base used the reference inputs untested

**Found by** an independent test.

**Symptom.** Four members fine-tuned one pretrained MobileNetV3 without an initial model. Version 1 had 21%, and 78% with one.

**Cause.** The decision needed a base. On synthetic pictures, the members' features were nearly uncorrelated, so the regressions mapped the class means to noise.

**Fix.** If the inputs fine-tuned one model, algorithm 5 [tests the reference](../../docs/internals/reference-inputs.md#the-decision) on the classes that they share.
Synthetic pictures scored at most 0.25 on these networks, and a file of Fashion-MNIST images about 0.9. The threshold 0.4 was set before the runs of ResNet-18 on seed 2 and of MobileNetV3 on seeds 3 and 4.

| Version 1 on Fashion-MNIST | Untested | Tested | The median member |
| --- | --- | --- | --- |
| ResNet-18, seeds 1 and 2 | 28, 29 | 63, 56 | 41, 37 |
| MobileNetV3, seeds 3 and 4 | 16, 12 | 28, 30 | 34, 41 |

A comparison with the identity map instead of a threshold accepted the MobileNetV3's reference, and would reject one that gains 17 points on a CNN trained from a shared random start.

**Cost.** Up to seven more regressions, before the other passes. A rejection saves the passes of the merged model and of all but seven inputs.
On a small network with a score near the threshold, a rejection would have cost 13 points.

**Still open.** Each member moves its features toward its own random head, so its class means predict the merged ones poorly too. On a cluster, the test's MobileNetV3
has 18% and 24% on two seeds, and its members about 32%. On other test images, the first of those rounds has 25%, and 15% with the untested reference.
A reference file of real images gives 69 to 72%. These did not reliably beat the members either:

| Instead of the prediction | MobileNetV3, seeds 2 to 4 |
| --- | --- |
| The averaged head alone | 34, 26, 38 |
| A regression without outliers, with the ridge 1 toward 0.3 times the identity, and a covariance damping of 3 | 35, 47, 39 |

**Tests.** tests/merge/reference/test_shared_classes.py, and tests/known_issues/test_separable_networks.py for the open case.
