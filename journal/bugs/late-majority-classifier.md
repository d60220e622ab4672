# One current input among late ones ruined the classifier

**Found by.** An independent test of the core.

**Symptom.** With seven late inputs and one from the latest version, accuracy fell from 58% to 28%.

**Cause.** The newest inputs alone gave the discriminant's covariance, and the regression that maps late class means, however
few they were. If all inputs were late, their means counted as the base's.

**Fix.** The classifier is the Kronecker solution of the rebased rows if the current inputs describe under half of the round's
classes, or are fewer than three and fewer than the late ones. That solution now gets the noise for rows with fewer than three
contributors, which it lacked whenever the updates had class statistics. Round 2 of the demo's data, ten members, mean of three seeds:

| Current inputs | 0 | 1 | 2 | 3 | 5 | 9 |
| --- | --- | --- | --- | --- | --- | --- |
| Discriminant | 51 | 34 | 52 | 60 | 68 | 76 |
| Kronecker solution | 52 | 54 | 57 | 59 | 63 | 71 |

Version 1 has 57, so a second round that only repeats the first one's updates still loses 5 points. In round 4 it loses none.

**Cost.** Such a round refits, calibrates and transports nothing.

**Later.** Algorithm 4 [maps the late statistics](../design/late-statistics.md) instead.

**Test.** `test_current_inputs_among_late_ones_do_not_lower_the_accuracy` in `tests/merge/test_trained_networks.py`.
