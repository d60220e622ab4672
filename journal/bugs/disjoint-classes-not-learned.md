# A member with one class, or only new classes, learns nothing

**Found by** an independent test of the [fix for detached logits](detached-logits-diverge.md), which introduced it. **Open.**

**Symptom.** With diagonal importance and SGD, two classes that one member trained from round 3 on, without any other class, had 12 to 14% in
version 6, against 92 to 100% before (three seeds). With Kronecker importance and `weight_norm`, they had 11% against 45% (one seed).
A member with one class had a loss of exactly 0. If three of five members, or all ten, have one class each, the whole model stays below 10% for six versions (in process).

**Cause.** The loss excludes a member's absent classes from the softmax, so no member's loss compares those classes' logits with the others.

**Tried,** with diagonal importance:

1. The full softmax, with parameter hooks that zero the gradient of the classifier's absent rows during the backward pass. Training did not diverge
   (version 8: 84% with SGD, 82% with AdamW, 62% with Adam and L2 decay; one seed). But on a cluster the new classes reached only 0, 87, 6 and 88% (seeds 0 to 3).
   In process, the merge gave one input of that member's first round a weight factor of 0.0002 for its distance from the base, which probably explains the 0%.
   Also, [untrained classes](diagonal-untrained-classes.md) lost 29 points, above their test's limit of 25.
2. The same hooks, only for a member with one class.
3. Detached absent logits, only for a member with one class.

With 2 and 3, that class is learned. But with AdamW, one such member lowers the accuracy on all classes, and further in each round from version 4 on.
Version 6 in process, seed 0, in percent, on all classes / on one such member's class:

| Members with one class | Optimizer | Exclusion (current) | Attempt 2 | Attempt 3 |
| --- | --- | --- | --- | --- |
| 1 of 5 | SGD | 89 / 0 | 94 / 52 | 92 / 34 |
| 1 of 5 | AdamW | 93 / 35 | 52 / 100 | 53 / 100 |
| 3 of 5 | SGD | 7 / 0 | 22 / 62 | 21 / 57 |
| 3 of 5 | AdamW | 7 / 0 | 47 / 96 | 49 / 96 |
| 10 of 10 | SGD | 7 / 0 | 47 / 6 | 47 / 5 |
| 10 of 10 | AdamW | 7 / 0 | 95 / 82 | 88 / 75 |

**Test.** tests/torch/test_disjoint_classes.py (`xfail`).

**Algorithm 4.** These heads and diagonal importance now get a [fitted classifier](../design/classifier-heads.md), and the
tests that were marked `xfail` pass.
