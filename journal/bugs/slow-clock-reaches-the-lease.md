# A lone node confirmed a clock that was behind

**Found by** an independent test of the operator's tools and of the [fix that introduced it](unconfirmed-clock-sets-round-times.md).

**Symptom.** A node started alone, 180 s behind. After 70 s it accepted a deadline of 60 s, and the round was published 10 s after that request.

**Cause.** The lease's time is constant while a node is alone, so every clock that is behind passed through the two minutes around it.

**Fix.** The wall time at the node's start must be within those two minutes too.

**Cost.** A clock that is corrected after a lone start stays unconfirmed until a peer runs.

**A clock that stood still.** A machine without a hardware clock boots with the time of its shutdown, which looks like an immediate
restart. So the lease confirms a clock only in the boot in which a peer last did. A virtual machine that was suspended keeps its boot id,
and all its clocks stand still, so no observation tells it from a restart. Refusing every lone node would also refuse a new deadline
seconds after a restart.

**Tests.** `test_clock_that_reaches_the_lease_time_after_the_start_stays_unconfirmed` and
`test_clock_that_stood_still_during_an_outage_sets_no_past_deadline` in tests/node/test_coordinator_faults.py.
