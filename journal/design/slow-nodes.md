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

**Open.** A coordinator at 1 Mbit/s can cost more than 10 s beyond a dead one. In two more runs on an idle machine, the version was published after 11 s
(the waiting member saw it after 25 s) and after 97 s. In the second, the successor merged in 2.4 s, but every metadata request was slow, probably
because the slow node was etcd's leader. Moving the leadership off a marked node has not been tried.
