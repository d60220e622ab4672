# A call to etcd timed out in the client's own handshake queue

**Found by.** `test_burst_of_commits_is_queued`, in CI at a load average near 100.

**Symptom.** A burst of commits ended with `outcome_unknown`, while etcd answered other calls of the same burst within about 1 s.

**Cause.** A burst opens 32 connections, four at a time per voter, and the call's timeout of 6 s included the wait for that.
Later calls kept the open connections and the hedges busy. The first timeout then failed all calls that awaited a permit.

**Fix.** While a call's first attempt waits in a voter's handshake queue, each successful handshake with that voter restarts the
call's timeout. A voter that completes no handshake restarts nothing, and neither does a hedge.

Failed commits of 500, in three bursts each. The client, the relays and three voters shared one core with busy loops:

| Busy loops | Before | After |
| --- | --- | --- |
| 8 | 0, 0, 399 | 0, 0, 0 |
| 14 | 496, 455, 462 | 0, 0, 0 |

**Cost.** During a burst, a call without a quorum fails later, by the time that it spent in the queue. A call still fails if its
own handshake and request take 6 s.

**Test.** `test_call_does_not_time_out_while_the_handshake_queue_advances` in `tests/metadata/test_etcd_faults.py`.
