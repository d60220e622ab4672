# Classes that nobody stocks took the samples of others

**Found by.** A property test on trained members.

**Symptom.** A linear model with three stocked classes of six scored 64%, against 96% for the plain mean. It gave 36% of the samples to
the other three.

**Cause.** The transport read a random initial row as a class mean, and later rounds preserved the result. A class at the origin also
had the highest bias, and won the samples between all others.

**Fix.** If the base's rows neither correlate with the measured means nor predict them, a class without samples goes to the origin. No
class's bias is computed from a squared norm below the least measured one. That case now gives 98%, and round 2 of another rose from 81% to 96%.

**Still open.** Seeds 1, 11, 1045 and 1046 of `tests.properties` still have a round more than 10 points below the plain mean. In 1045, an
unstocked class still lies beside a stocked one.

**Test.** `tests/merge/classifier/test_unstocked_classes.py`.
