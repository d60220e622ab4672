# The noise of a repeated merge cost over 20 points

**Found by** single runs of `tests.scenario` with a restore and four inputs.

**Cause.** With 3 or 4 inputs, the noise that hides an absent member is as large as the mean change, and the merge applied both in full.

**Fix.** The merge multiplies the noisy changes by the square of the signal's share of their sum. That scales signal and noise alike, so no fit recovers more.
The table has the difference from the merge without noise, in points, for Kronecker rounds of 3 to 5 inputs from about 120 seeds of
`tests/properties`, at the variance 3. The rule was chosen on these rounds.

| Median gain | Rounds | Step 1: mean, worst | Step ½ | Step ¼ |
| --- | --- | --- | --- | --- |
| Below 0.2 | 66 | -2.7, -28.9 | +0.2, -6.4 | **+0.9, -7.5** |
| 0.2 to 0.5 | 25 | **-3.9, -18.8** | -0.7, -21.9 | +1.3, -21.3 |
| Above 0.5 | 33 | **-6.4, -39.9** | -6.4, -58.0 | -4.8, -60.4 |

Over 60 draws of the noise in round 2 of seed 24, the version lost 11 to 54 points before, and now at most 1.5.
In round 4 of `catalog-small` with three inputs, the version has 78.6 without noise, 75.9 with it, and 80.4 at the step ¼. In round 1 of
`shelf-resnet`, that step gave 3.4 instead of 28.2; most such losses were in networks with BatchNorm. So the step applies only below a gain of 0.2.
Diagonal updates report no gain, and a shorter step did not help them.

**Cost.** That one version makes only that part of its progress in the backbone. A member that compares the model with the mean step can see
whether most gains were below 0.2.

**Open: early rounds.** Let the lost merge be S + d, for an absent member's change d, and let S be repeated. From a published P, a member estimates
d as S + d - P, with the error ‖P - S‖. The bound requires an error of 0.7 ‖d‖, and among three inputs ‖S‖ is about 1.7 ‖d‖. So every private P is at least 40% of
‖S‖ from the merge, and the accuracy survives that only if the base already supplies it. No surviving record proves that a restore lost no merge.

**Open: the objective.** If no unit moves, the unaligned merge is the only minimum of J, which is strictly convex. So it is the only model that scores
no worse. In a row that one member changed, it is the base plus a multiple of that change. With two, each can subtract its own. So the
promises on the objective and on privacy contradict each other for such a row, and for a repeated merge. Privacy takes precedence, because
a disclosure cannot be withdrawn.

**Tests.** `test_blinding_noise_of_a_repeated_merge_costs_a_trained_base_at_most_ten_points` in `tests/properties`.
`test_row_that_one_member_changed_minimizes_the_objective_of_the_uploaded_inputs` is expected to fail.
