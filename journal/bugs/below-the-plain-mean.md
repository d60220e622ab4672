# Some versions are over 10 points below the plain mean of their inputs (open)

**Found by** `tests/properties`: 24 of about 1,600 rounds on seeds 31000 to 31399, of which 21 have diagonal importance.

**Causes.** Each of those rounds was merged again without one part of the method. A round counts where that alone ends the violation.

| Part | Rounds |
| --- | --- |
| The [discount of a large change](few-learners-are-discounted.md), in a diagonal round | 9, from 6 seeds |
| The Fisher weights | 7, from 5 seeds |
| The size weights | 7, from 5 seeds |
| None of them | 4, including the 3 Kronecker rounds |

Some rounds are in two rows. In four of the first row's seeds, members with a single class lower the median change, so those with several are discounted.
Only class statistics tell the outlier stage of such members, and diagonal updates have none.

**Failed attempts.** A change had to cost no round more than 1 point.

| Rule | Rounds | Mean, worst change in points | Violations |
| --- | --- | --- | --- |
| A damping of 0.1 instead of 0.01 in the classifier | The 472 diagonal ones of those seeds | -0.2, -9 | 21 to 22 |
| A damping of 1 | The same | -0.8, -21 | 21 to 20 |
| No Fisher weights in the classifier | The same | -1.6, -28 | 21 to 19 |
| No Fisher weights in any layer | The same | -2.8, -28 | 21 to 23 |
| The median omits the members that really have one class | The 152 of them whose federation has such a member | +1.5, -4 | Not counted |
| The same, for updates in which exactly one classifier bias rose | 140 such rounds of seeds 35000 to 35599, not tuned on | +0.7, -14 | 18 to 16 |
| The same, with one member at 25 times its rate | 68 rounds of those seeds | +0.5, -24 | 14 to 13 |

The last rule gains over 1 point in 10 honest rounds and loses as much in 6.

**Tests.** `test_members_with_a_single_class_match_the_plain_mean` and `test_the_diagonal_updates_that_learned_most_are_not_strongly_discounted`
are expected to fail.
