# If most members hardly learn, those that do are discounted

**Found by** seed 5058 of `tests/properties`. In round 1 of seed 31397, the discount costs 47 points.

**Cause.** The limit of a change is a multiple of the median change, and a diagonal update has no evidence that a larger one was useful.

**Failed attempts.** Each rule could only raise a weight factor. The table has the change in accuracy, in points, as the mean and the
worst case. It covers the diagonal rounds with a discount of seeds 5058 and 31000 to 31399: 144 honest ones, and 196 in which one member
had 25 times its learning rate and did not report it.

| Rule | Honest | Wrong rate |
| --- | --- | --- |
| No discount | +2.9, -44 | -5.4, -78 |
| The factor 1 / x instead of x⁻⁴ | +1.9, -33 | -1.5, -73 |
| A factor of at least ¼ | +1.2, -33 | -2.7, -71 |
| A limit of at least 0.4 of the base's norm | +0.4, -44 | -0.2, -63 |
| A gain estimated from the Fisher of the classifier's bias | -0.2, -46 | -0.2, -36 |
| The true `accuracy_gain` | +0.9, -47 | +0.4, -26 |
| The member's accuracy on its own samples, used as its gain | +1.5, -29 | +0.5, -7 |

Only the last keeps the protection. It gains over 5 points in 14 honest rounds, against 41 without any discount, and it needs a value that
diagonal updates do not contain.

**Test.** `test_the_diagonal_updates_that_learned_most_are_not_strongly_discounted` is expected to fail.

**Later.** [Algorithm 4](../design/screening-evidence.md) fixes the remaining case, and its tests pass.
