# One exception ended a node's monitoring of a peer

**Found by.** An independent test of the upgrade, and a review of the background tasks.

**Symptom.** After one heartbeat that it could not parse, a node never changed that peer's liveness again.

**Cause.** The monitor and refresh tasks ended at any unexpected exception, and nothing awaited them.

**Fix.** Both run under `repeat_step`, which logs and continues. An invalid heartbeat counts as none.

**Cost.** None.

**Test.** `test_invalid_heartbeat_does_not_end_the_monitoring_of_its_node` in `tests/membership/test_membership.py`.
