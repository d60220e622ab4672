# Polling in an idle cluster

## Problem

The coordinator read each federation's record 20 times a second, and so did every node with a waiting member. Most of
the cost was in etcd: a few milliseconds of CPU time per request through its JSON gateway.

## Options

| Option | Result |
| --- | --- |
| Longer intervals | Delays every seal and every download. Rejected. |
| etcd watches | SQLite has none, and a watch on a paused member is silent, so it needs a poll beside it. Not built. |
| Polls on a shared tick, which `BatchingStore` combines | Ten federations cost little more than one, but 20 requests a second remain. |
| Polls once a second, until a node reports a commit | Chosen, with the shared tick. |
| `GOMAXPROCS=2` for etcd | About a third less etcd CPU time on 32 cores, in one run. Its effect on a burst was not measured, so it is not set. |

## Choice

After a transaction, a node notifies its peers, at most once a second. A notified node polls at the full rate for two
seconds. So does the coordinator after its election, after a failed step, and shortly before a deadline. A lost
notification delays a poll by at most a second. The lease and the heartbeats are unchanged, so failover is too.

`python -m benchmarks.shapes idle`, on the same tree without and with the change, alternately, three times each;
`docs/reference/performance.md` has the machine. Median and range:

| | Before | After |
| --- | --- | --- |
| Cores, one federation | 0.41 (0.41-0.48) | 0.32 (0.30-0.51) |
| Cores, ten federations | 0.80 (0.75-0.84) | 0.43 (0.38-0.50) |
| Cores, ten federations with a waiting member each | 1.28 (1.16-1.42) | 0.42 (0.35-0.50) |
| Last receipt to version, s | 0.51 (0.49-0.53) | 0.45 (0.44-0.47) |

With one federation the ranges overlap. The remainder belongs to failure detection: the lease, the heartbeats and the
voter roster.

## Watches, measured

A design review asked again whether watches should replace the polls. `experiments/idle-polling/watch_latency.py` observes a polling
cluster through a real etcd watch. Ten rounds on three nodes of an idle machine, half of them after 2.5 s without a commit:

| Milliseconds | Least | Median | Most |
| --- | --- | --- | --- |
| From the last acceptance to the seal | 30 | 50 | 78 |
| From the publication to the waiting member's response | 12 | 30 | 56 |

Both include reads and commits that a watch would need too, so watches could save less than 80 ms of a publication that takes
seconds. They would add resumption after compaction and failover, a liveness check for a silent member, and a second mechanism for
SQLite. The polls stay.
