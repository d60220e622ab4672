# Waits hung or ended early

**Found by** an independent test of the SDK under node and link faults.

**Symptom.** A wait outlasted its cancelled round, failed in an outage, skipped failover with `timeout=0`, or overran
its timeout. The transfer of an initial model failed after the timeout of an ordinary call.

**Cause.** Only a wait's long poll had its timer, and each attempt repeated the full `wait`. An absent member waited for
a version instead of the round's end.

**Fix.** `wait_for_result` gives its deadline to every request of the wait, and each attempt polls for the remaining
time. A single-request transfer gets the transfer timeout from its first byte.

**Cost.** A timed wait can spend 5 s on failover after its timeout.

**Test.** `tests/client/test_waits.py`.
