# K43: a restart stops service while one of three voters is down

**Found by.** A reading of the admission rule.

**Symptom.** The restarted voter waits for the third.

**Cause.** Two intact logs look the same as an old disk beside a lagging voter, and starting that pair would lose
writes.

**Fix.** None keeps the promise that an old disk erases nothing. `--assume-lost` lets the operator decide.

**Test.** `test_two_intact_voters_of_three_start_without_the_third` in tests/cluster/test_admission_histories.py, an
expected failure.

**Later.** [voter-replacement.md](../design/voter-replacement.md) has the fix for the case that remained here.
