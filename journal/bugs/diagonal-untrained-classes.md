# Three members with diagonal importance lose untrained classes

**Found by** the measurements for [the round momentum](momentum-erases-untrained-classes.md). **Partly fixed.**

**Symptom.** Two of 12 classes that no member trains for seven rounds fall from about 98% to between 60 and 67%. With four members they keep 85% (one seed).

**Cause.** Not isolated. A diagonal merge does not refit their rows when the features move, and three members have no drift correction.

**Tried.** No momentum on the classifier, and no momentum at all. Both end between 41 and 53%.

[Excluding absent classes from the softmax](detached-logits-diverge.md) lowered the loss to 21 points (mean of eight seeds of the test).

**Test.** `test_untrained_classes_keep_most_of_their_accuracy_with_three_members`.

**Algorithm 4.** These heads and diagonal importance now get a [fitted classifier](../design/classifier-heads.md), and the
tests that were marked `xfail` pass.
