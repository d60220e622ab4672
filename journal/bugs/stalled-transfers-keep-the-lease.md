# A coordinator whose transfers stalled kept the lease

**Found by** an independent test of the core cluster, which dropped packets over 3,000 bytes between the coordinator and
its peers.

**Symptom.** Heartbeats and etcd passed. Nothing was published for all of 35 s, and the round had no `delay_reason`.

**Cause.** The coordinator reported and resigned only after errors. A stalled write fails after 120 s, and resigning took
two failures. The transfer of a task's result and a worker's stream had no timeout at all. Errors of the metadata store
never counted, although the lease's small writes can pass while a seal or a publication does not.

**Fix.** A node tracks its transfers of chunks and results. If some are pending for 15 s, none advances and no task
finishes, a merge, a replay or the choice of noise reports `transfers_stalled` and resigns. The last renewal of the lease
passes that error to the successor. Workers send keepalives, and a stream or a result that is silent for 10 s removes its
worker, so one faulty worker does not make healthy coordinators resign. An error of the metadata store counts toward the
10 s before a resignation if the lease is still being renewed, also before the seal.

Padding the heartbeats was considered and not built: it misses a single stalled connection, and any limit above the padding.

**Measured** with nftables on a machine with a load average above 100, one run each:

| Dropped above 3,000 bytes | `delay_reason` after | Published after |
| --- | --- | --- |
| The coordinator's packets to its peers and back, 3 and 5 nodes | 20 s | 28 s |
| Also those from its own worker | 25 s | 60 s |
| Only its requests to etcd, 8 uploads | None, because the round was not sealed | 31 s; not within 50 s before the fix |

With 30 uploads, the last fault ended the lease within 5 s even before the fix, probably because a large read shared a
batch with the lease's.

**Cost.** Four small messages per second from each worker during a merge. If a coordinator's only transfers wait 15 s for
a slow disk, it resigns once without need. While some of its transfers advance, the stalled ones are found only by their
own timeouts of 30 to 120 s.

**Test.** `tests/node/test_stalled_transfers.py`.
