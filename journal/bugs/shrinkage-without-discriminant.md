# The shrinkage lowered version 1 of models without a linear classifier

**Found by** an independent test of the known cases with other classifiers.

**Symptom.** With a `weight_norm` or 1x1 convolution classifier, a member's exclusive classes had 58% and 47% in version 1, against 92% with algorithm 2.

**Cause.** Without a BatchNorm, the [shrinkage](k23-approximate-minimum.md) replaced a distant solution by the elementwise mean.
That rule was measured only on a model with a fitted classifier.

**Fix.** If the spec has no `classifier`, every layer keeps 1 / r of the offset, as with a BatchNorm. Other merges keep their bits.

| Version 1 on all classes, in percent; seeds 0 to 2 | `weight_norm` | Convolution |
| --- | --- | --- |
| Before | 76.6 | 59.0 |
| Before, with label smoothing of 0.02 | 77.1 | 79.0 |
| **After** | 95.8 | 88.6 |
| Algorithm 2 | 95.8 | 91.6 |
| Algorithm 2 with label smoothing, as released | 95.6 | 93.7 |

The activation scale gained under 4 points; less damping and no extrapolation both lost accuracy.

**Cost.** On `benchmarks.other_tasks`, three tasks kept their scores to 0.1 (two seeds), and the detector went from 24.6 to 25.1 (three seeds).
A pretrained transformer with such a classifier was not measured; with a fitted one, 1 / r cost it 3.5 to 9.5 points.

**Open.** The convolution stays 5 points below the release. [Freezing rows in round 1](averaged-classifier-rows.md) closes that gap, but harms other models.

**Test.** tests/torch/test_averaged_classifiers.py, with an expected failure for the convolution.

**Costs that an independent test measured.** On skewed regression data, an MLP's mean R² over 12 seeds changed by +0.09, -0.07, -0.05 and -0.03
in versions 1 to 4. A `weight_norm` MLP with 100 classes lost 3 to 8 points in versions 2 and 3, and gained from version 4 on (two seeds).

**Algorithm 4.** These heads and diagonal importance now get a [fitted classifier](../design/classifier-heads.md), and the
tests that were marked `xfail` pass.
