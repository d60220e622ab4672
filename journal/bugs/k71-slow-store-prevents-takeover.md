# A slow metadata store prevented a takeover

**Found by.** An independent test of rounds under faults.

**Symptom.** With 0.5 s per fsync on the etcd leader, no node replaced a killed coordinator within a minute.

**Cause.** Each poll that took over 1 s reset the follower's timeout.

**Fix.** A slow poll counts as 0.5 s. So the timeout stretches with the store's latency, and always ends.

**Cost.** A takeover needs at least three polls.

**Test.** `test_killed_coordinator_is_replaced_although_the_store_is_slow` in `tests/node/test_coordinator_faults.py`.
