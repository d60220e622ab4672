# Members erased an absent member's classes in a classifier without a discriminant

**Found by** an independent test of the known cases with other classifiers.

**Symptom.** One of five members missed rounds 2 and 3. With `weight_norm`, or a BatchNorm after the classifier, its exclusive classes
fell to 0% in an approved version. A cosine head lost them more slowly. Algorithm 2 kept them by carrying the member's update.

**Cause.** Such a classifier gets no discriminant, so the merge averages its trained rows. The prior leaves a class without samples a tiny
gradient, which Adam scales to full steps. Members removed that gradient only with diagonal importance.

**Fix.** From version 1 on, they also remove it unless `can_fit_classifier` holds. No update is carried.
A [later fix](detached-logits-diverge.md) changed how it is removed, and with it the results of version 3.

Accuracy of those classes in versions 1 / 2 / 3, in percent; means of seeds 0 to 2. "After" includes the [other fix](shrinkage-without-discriminant.md).

| Classifier | Absent, before | After | Present, before | After |
| --- | --- | --- | --- | --- |
| Cosine | 89 / 85 / 64 | 95 / 97 / 95 | 89 / 95 / 96 | 95 / 96 / 95 |
| Linear, then BatchNorm | 91 / 19 / 0 | 91 / 92 / 84 | 91 / 94 / 94 | 91 / 92 / 92 |
| 1x1 convolution | 32 / 22 / 26 | 85 / 92 / 99 | 32 / 62 / 89 | 85 / 72 / 90 |
| `weight_norm` | 55 / 0 / 0 | 94 / 82 / 70 | 55 / 79 / 78 | 94 / 67 / 79 |

**Tried.** Removing the gradient in round 1 too gave, on all classes, 95.9 instead of 88.6 in the convolution's version 1, and 93.8 instead of 85.4 in
version 2 with `weight_norm`. But version 1 lost 3.0 points with BatchNorm, and 1.4 on the images of tests/torch/test_cosine_head.py (five seeds),
where it no longer always beat the mean member. Label smoothing of 0.02 alone did not keep the classes.

**Open.** The rows do not follow the features, so the classes still lose accuracy. With `weight_norm`, version 2 is 10 points below version 1 on all classes,
also without an absence. A loop that does not use `Member.compute_loss` keeps the gradient.

**Test.** tests/torch/test_averaged_classifiers.py, with an expected failure for the remaining loss.

**Algorithm 4.** These heads and diagonal importance now get a [fitted classifier](../design/classifier-heads.md), and the
tests that were marked `xfail` pass.
