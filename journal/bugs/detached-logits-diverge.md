# Training diverged when members detached the logits of absent classes

**Found by** an independent test of the merge over eight rounds.

**Symptom.** With five members of 6 of 20 classes each and diagonal importance, accuracy fell from 64% in version 4 to 15% in version 8.
Kronecker importance diverged too, with a `weight_norm` or convolutional classifier.

**Cause.** A detached logit stayed in the softmax, so the step was not the gradient of any loss: when an absent class's logit was large,
training raised the true one, which could raise both. The drift correction accelerated this. Separately, under Adam with L2 decay,
the drift correction of the classifier was unstable while its absent rows had no gradient.

**Fix.** The loss excludes those classes from the softmax, which also leaves their rows without a gradient. With diagonal importance, the classifier
gets no drift correction. With Kronecker importance, the round from version 1 still detaches, because its correction comes from a round with
the full softmax. Excluding the classes there lowered version 2 from 87% to 56% with `weight_norm` (one seed).

Accuracy of version 9, in percent. "Before" is seed 0; "after" lists seeds from 0.

| Importance, classifier | Optimizer | Before | After |
| --- | --- | --- | --- |
| Diagonal, linear | SGD | 24 | 82, 84, 80 |
| Diagonal, linear | AdamW | 11 | 75, 78, 75 |
| Diagonal, linear | Adam with L2 | 28 | 60, 62, 60 |
| Kronecker, `weight_norm` | SGD | 9 | 80 |
| Kronecker, `weight_norm` | AdamW | 5 | 75, 73 |

**Cost.** With diagonal importance and SGD, version 9 is 4 points below training with the full softmax, which does not protect absent classes (two seeds).
With `weight_norm`, version 3 is 9 to 14 points lower than before (one seed). With a convolutional classifier, an absent member's exclusive
classes had 86 / 94 / 61% in versions 1 to 3 (one run), against [85 / 92 / 99%](averaged-classifier-rows.md) before.
With that classifier and AdamW, version 9 has 74% instead of 84% (one seed).

**Open.** With Kronecker importance and Adam with L2 decay, accuracy still oscillates: from 77% to 44% with a cosine head, 65% to 42% with BatchNorm,
and 51% to 26% with a convolution (one seed). Those classifiers keep their drift correction, which is the likely cause. The test has an `xfail` case.

**Tried.** No drift correction in rounds that detach. An absent member's exclusive classes then fell from 94% to 13% in two rounds, and
`weight_norm` with SGD still fell to 21% by version 15.

**Test.** tests/torch/test_skewed_convergence.py.

**Algorithm 4.** These heads and diagonal importance now get a [fitted classifier](../design/classifier-heads.md), and the
tests that were marked `xfail` pass.
