# One bad node in a merge

**Problem.** Three faults of a single node stalled a round, although the other nodes could have finished it.

| Fault | Cause |
| --- | --- |
| Task processes die on the coordinator's machine | The failure of the coordinator's own worker ended the attempt. |
| One worker's `MemoryError` | It was treated as deterministic, and refused the job. |
| A link of 1 Mbit/s | Every timeout counts silence, and a slow link is not silent. |

## Memory

The coordinator's worker now leaves a job like any other, and only the last worker's failure ends the attempt, with that worker's
error code. So a task that fits nowhere still backs off, after one try per node. If the coordinator's own process lacks memory, it resigns.

## Slow links

Five kinds of transfer can wait for a slow node: chunk fetches, batches of small chunks, results between workers, the final
collection, and stored outputs. Hedging each would have added five rules, and none helps if the coordinator is the slow one. That was
not built. Instead, one detector makes a slow node look dead, and the existing recovery does the rest.

Passive measurement cannot tell which end of a transfer is slow. A probe alone takes a full or distant link for a slow one. So each
node probes three peers, and also reports the throughput of its transfers.

Seconds from the deadline to the version in `benchmarks/slow_node.py`: five nodes with etcd, and six diagonal updates of a 67 MB model. These are
single runs on a 32-core Xeon at a load between 16 and 100, so only large differences count.

| Change | Worker: dead | 1 Mbit/s | 10 Mbit/s | Coordinator: dead | 1 Mbit/s | 10 Mbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| The slow node leaves the job, or resigns | 11.2 | 53.4 | 13.8 | 8.6 | 33.8 | 36.8 |
| Also the last choice for reading and writing replicas | | 18.5 | | | 18.0 | |
| Also aborting queued transfers, and a takeover after 1.5 s instead of 4 | 6.5 | 8.6 | 7.0 | 4.6 | 25.0 | 12.7 |

Two wrong assumptions showed in the logs. Aborting the pending transfers only started those that were queued behind them, which cost 7 s.
And a slow coordinator marked a fast node, because that node's answer had not got through. It now marks only itself.

## A slow coordinator or etcd leader

That left a coordinator at 1 Mbit/s costing 25 to 97 s. The guess was that it also led etcd. The benchmark now chooses both roles, and
its logs showed three more causes.

1. **A cancelled request kept using the link.** aiohttp closes a connection gracefully, so its transport and the kernel still send every
   buffered byte. One round of probes alone is 2 MB, or 16 s at that rate: the detector saturated the link that it measured. Abandoned
   connections are now reset, and a marked node is not probed.
2. **The slow node's announcement was lost** on its own link, so its successor used it as a worker and had to detect it again. Marks now
   travel in every heartbeat, which also removed a route.
3. **The slow node measured badly.** Most answers timed out, so the median was low and nobody was slow. Two voters now measure too, after
   a late heartbeat. At least one of them is on the fast side.

Single runs at 1 Mbit/s, at a load between 150 and 250, in seconds. A dead node took 9.5 (leader) and 11.2 (both roles).

| Change | Leader | Coordinator | Both |
| --- | --- | --- | --- |
| None | 27.4 | 24.3 | 67.2 |
| Resets, and the leadership moves off a marked node | 10.1 | | 22.9 |
| Also marks in heartbeats, and no probes of marked nodes | | 17.1 | 17.9, 23.2 |
| Also two observers | | 12.0, 22.5 | 16.9, 19.7 |

On an idle 32-core EPYC, three runs each, until a waiting member had the version:

| Faulty node | Dead | 1 Mbit/s | 1 Mbit/s before these changes |
| --- | --- | --- | --- |
| A worker | 4.4, 4.7, 4.3 | 7.0, 7.1, 5.8 | |
| etcd's leader | 4.7, 4.9, 4.6 | 7.4, 7.6, 10.1 | |
| The coordinator | 3.5, 3.6, 3.2 | 11.4, 22.6, 9.4 | 48.7, 12.2, 7.1, with any leader |
| Both | 4.3, 4.2, 4.4 | 22.3, 13.6, 12.9 | |

**Open.** Two of the six runs with a slow coordinator exceed the dead one's time by more than 10 s. Their logs were not kept. An earlier such
run published after 11 s, and its member had waited on the slow node: the SDK leaves a node only if it is silent.

With three nodes pinned to one core, the detector marked the coordinator, whose busy event loop delayed its probes. A node whose timers
are late by 50 ms on average now says so in its heartbeat, and is not marked.

Not built: pausing any leader whose commits are slow. On starved CPUs or slow disks every leader is, and elections would never end.

## The remaining seconds

With logs, and with 20 waiting members instead of one, these causes showed:

1. A marked coordinator went on fetching results, and its worker chunks, until it read that it had lost the lease. That read needed the same link.
   It now cancels its work and aborts its transfers at once, and a resignation has no timeout.
2. Only the reporter repeated a mark, and only one fast voter moved etcd's leadership, by a call over the slow link. Every node now repeats
   marks, and the slow leader hands over by a local call.
3. A saturated node counted as unreachable, so nobody measured it, while it still led etcd. Nodes that were live within 10 s are now measured.
4. A slow leader delayed the seal by 5 s without a late heartbeat. A late metadata read now starts a measurement too.
5. Members that waited on the slow node learned of the version 4 s late. They are now sent away once.

Seconds until all 20 had the version, at a load of 40 to 90:

| Faulty node | Dead | 1 Mbit/s | With only the first two changes, one run |
| --- | --- | --- | --- |
| The coordinator | 6.6, 6.3, 4.4 | 10.5, 17.1, 7.4 | 12.0 |
| Also etcd's leader | 5.8, 6.2, 6.7 | 11.3, 10.4, 11.3 | 15.4 |

In the run of 17.1 s, the load was 86, and the mark came 15 s after the fault. The probable cause is the exemption of nodes whose loop is late.

## Detection under load

The exemption was the cause. `--overloaded` pauses the slow node's process for 0.3 s of every second, and it then stayed unmarked for over 20 s.
Logs of each measurement, at a load of 150 to 235, showed three more causes.

| Cause | Change |
| --- | --- |
| A mean delay of 50 ms in the last 3 s exempted a node entirely, and a lost heartbeat kept that flag set. | A node measures for how long its loop was on time during the probe, and its rate is bounded by that time. The flag applies only to a node that does not answer, and expires. |
| The coordinator counted the answers that its own link had lost as slow links, so the median fell and nobody was slow. | It judges itself by the answers that arrived, and its second window sends no requests. |
| Its mark did not get through. The others detected it again up to 7 s later, and read from it meanwhile. | The last renewal of the lease carries the mark. |
| A burst of work lowered the fast nodes' probe rates to 3 MB/s, under eight times a timeout's rate. | The reference is the better of the two windows. |

The changes were measured only together. Seconds until all 20 waiters had the version, on 32 cores that other jobs kept at a load of 107 to 205:

| Runs | Before, 1 Mbit/s | After, 1 Mbit/s | After, dead |
| --- | --- | --- | --- |
| Alternating, `--overloaded` | 29.2, 50.0, 41.6 | 9.6, 20.4, 12.6 | 12.2, 8.2, 9.6 |
| Alternating | 14.2, 10.0, 11.0, 12.3, 15.5, 17.0 | 27.9, 14.7, 13.3, 12.8, 13.9, 17.5 | 11.4, 9.4, 7.1, 8.5, 11.1, 8.8 |
| Alternating, without the earlier code | | 18.3, 17.1, 10.6 | 27.4, 17.3, 10.2 |
| Two clusters with simultaneous faults | | 11.1, 28.3, 17.5 | 6.0, 17.9, 18.6 |
| The same, `--overloaded` | | 14.9, 27.7, 17.4, 9.3 | 11.2, 17.1, 19.8, 5.9 |

In one more simultaneous pair, a cluster did not start. Without `--overloaded`, the changes show no gain.

**Open.** Four of the 19 pairs differ by more than 10 s: 16.5, 12.2, 10.6 and 10.4; the median is 3.7. In those four, a successor held the lease 3 to 6 s later than
after a dead coordinator. The rest of the difference was in its merge, of which phases without transfers were slower too. A dead coordinator alone
took 6 to 27 s, so these runs cannot separate the link from the other jobs. In the pair of 10.6 s, the lease expired before the resignation, and the first mark came after 11 s.

Not tried: starting the second window before the first one's late answers, which would save about 1 s; sharing one probe among concurrent detections;
and taking the lease from a marked holder at once, which would let a false mark replace an idle coordinator.
