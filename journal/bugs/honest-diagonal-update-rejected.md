# An honest diagonal update was rejected as random weights

**Found by** an independent test of the outlier stage's fixes, on seed 5049 of `tests/properties`.

**Symptom.** The only member with several classes was rejected in two rounds. So was a member with Adam among slower ones, in 5 of
36 federations built for that case.

**Cause.** Without an `accuracy_gain`, a large change and a low base scale counted as proof of a fault. Weight decay lowers
that scale, and training outgrows a small base.

**Fix.** Random weights must also lack the base's direction, and a base far below a default initialisation is no evidence. None
of those updates is rejected now.

**Cost.** Some random weights get the factor 2⁻²⁰ instead of a rejection: those of a lone classifier at three times the base's
norm, and some in a network of 8 inputs, where alignment finds a cosine above 0.37. Beside a small base they are only discounted too.

**Open.** Those members still get factors down to 2⁻²⁰. One that moves more than 10 limits from an ordinary base was rejected until
[a later fix](rejection-needs-evidence.md).

**Tests.** In `tests/merge/test_outliers.py`, the two that end in `without_a_gain` and the one on a lone classifier. In `tests/properties`,
`test_the_only_member_with_several_classes_and_weight_decay_is_not_rejected`.

**Later.** [Algorithm 4](../design/screening-evidence.md) fixes the remaining case, and its tests pass.
