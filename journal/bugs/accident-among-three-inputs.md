# An accident among three inputs kept too much weight

**Found by** the measurements for [K81](k81-honest-members-rejected.md), and by an independent test of that fix.

**Symptom.** A wrong rate or start cost up to 13.4 points, and 100 times the rate up to 16. Both had been rejected before. A
deliberately high rate that replaced the base was still rejected.

**Cause.** The least factor of the three most typical inputs overrode all evidence of a fault. And where training moves far,
another start is hardly above the limit of the change.

**Fix.** [Noise now hides the others](discount-exposes-change.md), so the least factor applies only to a change without other
evidence, and a high rate needs no rejection. Another start is also discounted by its base scale. The worst costs are now 3.8
points for a rate and 1.8 for a start, and the five federations that lost accuracy at 100 times the rate lose none.

**Cost.** A deliberately high rate is discounted among three inputs as it is among more. In about 70 honest federations, that
changed the factors of four rounds, and their accuracy by -1 to +2 points.

**Tests.** In `tests/merge/test_outliers.py`: `test_an_accident_among_three_inputs_hardly_enters_the_merged_weights`,
`test_a_deliberately_high_rate_that_replaces_the_base_is_not_rejected` and
`test_another_start_is_discounted_even_if_training_moves_almost_as_far`. The test of an unreported rate is expected to fail.

**Later.** [Algorithm 4](../design/screening-evidence.md) fixes the remaining case, and its tests pass.
