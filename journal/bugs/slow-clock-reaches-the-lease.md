# A lone node confirmed a clock that was behind

**Found by** an independent test of the operator's tools and of the [fix that introduced it](unconfirmed-clock-sets-round-times.md).

**Symptom.** A node started alone, 180 s behind. After 70 s it accepted a deadline of 60 s, and the round was published 10 s after that request.

**Cause.** The lease's time is constant while a node is alone, so every clock that is behind passed through the two minutes around it.

**Fix.** The wall time at the node's start must be within those two minutes too.

**Cost.** A clock that is corrected after a lone start stays unconfirmed until a peer runs.

**Still open.** A clock that is behind by the length of the outage, within two minutes, gives the same observations as an immediate restart.

**Test.** `test_clock_that_reaches_the_lease_time_after_the_start_stays_unconfirmed` in tests/node/test_coordinator_faults.py;
`test_clock_that_stood_still_during_an_outage_sets_no_past_deadline` (xfail) shows the open part.
