# Class statistics of late inputs

**Problem.** A late input describes its classes in the features of an older base. If most inputs were late, no classifier was fitted, and the
Kronecker solution of the rebased rows replaced a good discriminant: seed 90064 of `tests/properties` fell from 99% to 38%, and 90140 from 95% to 20%.
A member's change of the rows only raises its own classes, so it is no improvement of a fitted classifier.

**Data.** Seeds 1 to 260, with 30% to 90% of the inputs late from a random round on, and six seeds of the ordinary plan. That gave 590 rounds with a
late input, which every variant merged again from the same updates. They are tuning figures. The table has the 309 rounds in which nothing was fitted.
Their base had 79.2% on average, and the plain mean 67.4%.

| Variant | Accuracy | Rounds 10 points below the plain mean | Below the base |
| --- | --- | --- | --- |
| Before | 73.0 | 27 | 57 |
| **Regressions on the reference inputs, and the rules below** | **84.2** | **0** | **1** |
| Without the step ½ for a late majority | 84.1 | 0 | 4 |
| Also with ⅛ of the late counts, for the regression's error | 83.9 | 0 | 3 |
| *Without reference inputs:* | | | |
| Late statistics count as current | 76.5 | 24 | 52 |
| They pass through the late inputs' mean feature map | 78.2 | 10 | 42 |
| Through the multiple of that map at which the base recognises them best | 78.3 | 11 | 40 |
| Also with a conjugated map for the late change itself | 78.0 | 12 | 37 |
| Current if the features are stable, and otherwise the step ¼ | 81.1 | 9 | 8 |
| **The same with the step 1/16** | **81.9** | **10** | **1** |
| The same with a limit of 0.25 instead of 0.1 for stable features | 81.8 | 9 | 2 |

The other 281 rounds rose from 82.9% to 83.5%, and without reference inputs from 79.3% to 79.8%.

**Choice.** Nodes run the old base and the late model, and regress the current base's features on both. That makes the late statistics current, so
no later step treats them differently. For a large backbone, the member has uploaded those features already. A late input passes the test of the
reference if that covers its statistics, since no feature map is an alternative: the ordinary test cost 0.6 points.

Nearly all rounds that this left had a frozen backbone or none, where late statistics are exact. The rule for stable features covers them, and slow
fine-tuning too. Otherwise no prediction beat the base, so the version stays near it.

The step ½ also applies if the current inputs describe too few classes. On seed 90151, with two classes and one late input of three, that gave 87% instead
of 63%, and over the 309 rounds 84.3% with none 10 points below its base. The step ¼ gave 84.4%, but would slow a federation that is always late.

**Wrong guesses.**

- The late inputs' feature maps should predict the previous round's change, which started from the same base. Once they move the means by half of
  their spread, every use of them was worse than keeping the base.
- The base's classifier on the merged backbone should be safe. Where training moved the features most, it had 63% after 78%.
- Counting stable statistics as current also where current inputs can map them gained nothing (79.3% both).
- A separate ridge for the old base's features, which can be 50 times as large as the member's, gained 0.04 points.
- Four or 16 times the regression's residual covariance, for the error of a mapped mean, changed the mean by 0.0 and -0.1 points.
- Three current inputs among eight are enough for a fit. They gave 52.8% after a base of 55.6%, so half of the inputs must now be current.

**On new seeds.** Seeds 1001 to 1200, made late in the same way, gave 440 rounds with a late input and no rejection. In the 240 that had no fit, accuracy rose from 76.0%
to 83.6%, after a base of 82.8%. Those 10 points below the base fell from 41 to 0, and those 10 below the plain mean from 6 to 1. The other 200 rose from 81.2% to 81.9%.
That one round (seed 1100, a linear model: 61% against 73%) has a late member with 13 samples per class and shifted inputs, whose means replace better ones of the base.

**Limits.** A network with five BatchNorm layers lost 15 points to a round of only late inputs from its random start, mostly in the backbone, and 2 with
the step ½. After independent starts it still loses 6, because an unrelated network predicts the base's features poorly. Without reference inputs, a
federation whose inputs are always late and move the features far learns at a sixteenth of the step.

**Tests.** `tests/merge/reference/test_late_inputs.py`.
