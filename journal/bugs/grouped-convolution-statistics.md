# The BatchNorm statistics of a grouped convolution did not fit its merged filters

**Found by** an independent test.

**Symptom.** From an untrained MobileNetV2, version 1 had 16% and its members 48%. Version 2 had 73%, and 87% with measured statistics.

**Cause.** The statistics were pooled. But the averaged filters are shorter than the members', and the scatter of the running means comes from the
filters, not from the data. Each of 17 depthwise layers lost about 12% of its deviation.

**Fix.** If a BatchNorm runs before the convolution, algorithm 5 omits the scatter, and multiplies the variance by the ratio of the filters' squared norms.
The loss per layer is then 5%. Each row merges the same updates in both ways. The rule was chosen on seed 0.

| Accuracy | Pooled | Rescaled |
| --- | --- | --- |
| MobileNetV2, versions 1 to 3, seed 1 | 18, 73, 91 | 21, 79, 93 |
| 8 separable blocks, version 1, seeds 1 to 6 | 22, 28, 36, 32, 28, 15 | 49, 56, 48, 49, 67, 52 |
| 8 or 12 trained blocks with a base, 9 runs | 98 to 100 | The same |
| 12 trained blocks without a base, seeds 0 to 3 | 100, 88, 89, 82 | 94, 87, 90, 83 |

On version 2 of seed 0, pooling gave 58, this rule 67, the ridge fit of ordinary convolutions 66, and a geometric mean of the variance per squared norm 70.
The last was no better on Fashion-MNIST.

**Cost.** One more pass over the grouped weights.

**Still open.** On a cluster, the test's versions have 20% and 74%, and 32% and 91% with measured statistics, so the other layers' errors still add up.
Exact statistics would not repair version 1: a discriminant on its features reaches about 40%, because the members' features diverge in the first round.

**Tests.** tests/merge/averaging/test_grouped_statistics.py, and tests/known_issues/test_separable_networks.py for the open case.
