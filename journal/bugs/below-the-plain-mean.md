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

**Algorithm 4**, on seeds 60000 to 60191: 8 of 768 rounds, from 5 seeds.

| Seed | Cause | State |
| --- | --- | --- |
| 60121 | The first layer was frozen beside an adapter, so the reference inputs lacked the data's scale. | Fixed: 91 instead of 33 |
| 60088 | Two late inputs lowered the limit of the current ones' changes. | Fixed in the outlier stage |
| 60177 | One of three members froze the backbone, so the others' changes are withheld. | Intended: the plain mean would reveal each to the other. |
| 60183 | Diagonal updates have no input moments, and the inputs' mean is 128, so the class means are predicted. | Fixed: updates report their inputs' mean beside the scale. 95 instead of 68 |
| 60073 | Three members stock 5 classes, and the pretrained base knows 13 others, which take a third of the test samples. The plain mean erases them. | Intended: on all 18, the version has 36 and the plain mean 22. I first blamed the members' cameras. Both forget much, since the base had 67. |
| 70082, of later seeds | Two of three members trained the backbone, so it was withheld, but their feature maps still moved the class means. | Fixed by a step of nearly 0: 85 instead of 17. With BatchNorm that step cost up to 10 points, because the running statistics no longer adapted, so those models keep the maps. |

**Later**, on the new seeds 80000 to about 80100: 5 of 412 rounds. In the four that I examined, an exact discriminant of the merged backbone is within 3 points
of that of the plain mean, so the classifier is at fault.

| Seed, round | Inputs | Version | Plain mean | Exact discriminant |
| --- | --- | --- | --- | --- |
| 80023, 1 | Three of one class each, a pretrained base | 57 | 92 | 97 |
| 80071, 2 | Three of one class each | 33 | 64 | 96 |
| 80084, 4 | Three of one class each, and a late one with twelve, so nothing is fitted | 56 | 69 | 81 |
| 80088, 2 | One strongly discounted, one late and one other | 60 | 75 | 90 |

[The fixes of these causes](../design/plain-mean-bound.md) left 2 of 3,996 rounds.

**Tests.** `test_members_with_a_single_class_match_the_plain_mean` and `test_the_diagonal_updates_that_learned_most_are_not_strongly_discounted`.
