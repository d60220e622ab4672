# Recorded runs of the fault tests

[guarantees.md](../../docs/reference/guarantees.md) describes the tests. It held these results until they were a release old: all are from 0.4.0 or
earlier. [faults-at-the-limits.md](faults-at-the-limits.md) has a later run at full size.

## Zones

`tests.history zones`, with nine nodes. A run with `--seed 2` at a load average of 56 to 119 took 32 minutes, and had 190 rounds, 1,043 receipts, 88,855 recorded events and no violation.
The absent zone's nodes had answered every check 9 s after their return, and were repaired after 15 s.

| Destroyed | First answer (s) | First receipt (s) | All held rounds published (s) |
| --- | --- | --- | --- |
| Each zone in turn | 0.5, 1.6, 0.7 | 1.9, 5.9, 6.0 | 12, 21, 20 |
| The coordinator and another voter | 1.5 | 3.5 | 25 |
| Two random machines | 0.4 | 2.9 | 13 |

The first two columns count requests that began after the fault, repeated uploads included.

## The archive

`tests.history.archive_trial`. One run on 18 busy cores had no violation in 6 versions, 11 offloaded objects and 1,959 requests of that federation:

| Measurement | Seconds |
| --- | --- |
| Lag under load, median and maximum | 3 and 10 |
| From the start of the empty nodes to the first answers | 20 |
| From then until every chunk had all its replicas | 9 |

## Scenarios

On commit 5ecd0612, seeds 60,004 and 60,011 passed. In 60,024, the evidence calls an upload lost whose round was cancelled just before a restore.
In 60,020, new classes [erased old ones](../bugs/final-check-with-new-features.md).

Seeds 51,001 to 51,050 ran on commit 6c84c0f, without zones, retention, the archive, 8-bit changes, reference files or a catalog for a cosine head. They had 770 merges, 4,088 receipts, 187 node faults, 30 restores and 972 member
crashes. 47 seeds passed, and three had one violation each:

| Seed | Violation |
| --- | --- |
| 51,031 | Five versions in six days. A restore lost one [before any node had recorded it](../bugs/unrecorded-publication-before-a-restore.md), which has since been fixed. |
| 51,041 | A [false alarm](../bugs/scenario-slow-second-merge.md), since corrected: version 2 of a slowly learning detector had 43% on one member's classes. Its base had 28%, and its inputs' mean 40%. |
| 51,050 | A [false alarm](../bugs/scenario-untrained-row.md), since corrected: a published classifier row equalled one update's. It was a new class's untrained row, the mean of the base's rows. |

## Histories

These runs had five nodes on one machine, on commit ab37bff:

| Run | Rounds | Receipts | Recorded events | Violations |
| --- | --- | --- | --- | --- |
| `matrix` | 255 | 1,458 | 71,810 | 0 |
| `random --rounds 200 --seed 53`, with 46 faults | 210 | 1,172 | 50,613 | 0, after a [correction of the checker](../bugs/checker-ignores-rejection-after-seal.md) |

The runs on separate machines are from earlier commits.
Each cluster has five virtual machines of 4 cores, all of them etcd voters, and a member machine of 8 cores. The round trip
is 2 ms. The runs use both importance kinds.

| Run on separate machines | Rounds | Receipts | Recorded events | Violations |
| --- | --- | --- | --- | --- |
| All 16 faults, each confirmed in all four phases from the holds' times | 252 | 1,517 | 89,220 | 0 |
| Those faults without `drain`, at any phase, on two clusters | 560 | 3,004 | 112,343 | 0 |
| 25 random faults in 160 s, on three clusters | 165 | 888 | 40,057 | 0 |

295 of the rounds used unchanged nodes and a model of 1.1 M parameters. In all, 715 early merges started and 24 merges
resumed. [fault-testing.md](fault-testing.md) lists the commits, the seeds and earlier runs. The next two
measurements predate early merges.

## The coordinator destroyed at full size

`python -m tests.history.lost_coordinator` sends 60 Kronecker updates of 100 M parameters to 12 nodes of 8 cores.
After exactly 41 accepted uploads, the machine that is both coordinator and etcd leader is destroyed. The other 19
members then upload, and a repeated upload gets its original receipt. The manifest lists exactly the 60 updates, and
its digest and objectives equal those of an offline merge on another machine. In one run, the last receipt came 22 s
and the publication 52 s after the loss was seen, including the time to generate the updates.

## One node of five lost at peak load

Each member machine runs `peak_load --members 12`: in all, 36 Kronecker updates of 25 M parameters start at once.
After 3 s one node is cut off from all machines (3 runs), loses power (2) or is destroyed (1), and stays away for
the rest of the round. In two runs it is the coordinator. No SDK call fails, and every digest equals the offline
merge. Times are the worst of the three machines, and virtual machines vary by up to 2x.

| Seconds, median (slowest) | No fault, 3 runs | Node lost, 6 runs |
| --- | --- | --- |
| First byte to last receipt | 14.5 (14.5) | 18.6 (19.3) |
| First byte to publication | 29.8 (30.5) | 36.1 (37.7) |
| The same, relative to the median without a fault | 1 | 1.21 (1.26) |
| Longest time in which none of a machine's 12 members sends | 0.8 (2.2) | 1.2 (2.5) |
| Longest time in which one member does not send, queueing included | 5.9 (6.1) | 7.9 (11.1) |

A coordinator that was overloaded within the last two minutes is replaced more slowly
([rounds.md](../../docs/internals/rounds.md#the-coordinator)). Uploads and downloads need no coordinator.
