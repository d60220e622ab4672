# A full-size round in three zones

## Questions for many machines

One machine has no links, no round trips and one disk. Fifteen nodes of 8 cores in three zones, ten member machines and an archive are the deployment that
the targets name, so no smaller cluster answers these questions:

1. Where does a round of algorithm 5 spend its time, with and without the reference pass?
2. What does each change gain there, and what is left between the round and its limit?
3. How much later is the publication when the coordinator's zone is lost during the merge?
4. How long do 1,000 members with 200 tensors wait for their version?

## Method

The machines are virtual, traffic passes through tunnels on their cores, and other tenants took up to half of a machine's CPU time. The zones, the members and
the SeaweedFS archive are 30 ms apart. Two such clusters ran side by side: A had the reference pass and the zone's loss, and B the other rows.
On each, 5d6e97d3 (old) and 95d1b0e5 (new) alternated, each on empty disks and with its own SDK. [performance.md](../../docs/reference/performance.md) has the commands.

Every round passed the manifest check, and the SDK checked each download. Each release gave one digest per workload in all its runs, also with the lost zone.
No round here was replayed. The releases' digests differ, because they run algorithms 4 and 5.

| Per node: slowest, median, fastest | A | B |
| --- | --- | --- |
| Plain TCP between zones, MB/s | 168, 211, 324 | 185, 239, 324 |
| Synced writes, MB/s | 817, 1,008, 3,153 | 747, 1,044, 1,360 |
| GEMM, GFLOP/s | 595, 740, 821 | 623, 764, 984 |

The limits use the medians: 60 updates x 3 replicas on 15 links; 250 core-seconds on 120 cores; 2,048 x 35 GFLOP; 650 MB x 3; and 60 x 149 MB.
That is **12 s, or 20 s with the pass**. The targets of 38 and 50 s were twice the limits of slower links. On earlier machines, a burst's bytes over plain TCP
took 5 s at the median connection and 15 s on the slowest machine, so the medians understate what equal shares need.

## Results

| Seconds | Target | Old | New | Met |
| --- | --- | --- | --- | --- |
| A round without a pass | 38 | 78, 60, 133 | 43, 39, 52 | No |
| With the pass of 2,048 inputs | 50 | 86, 91, 93 | 58, 52, 62 | No |
| With algorithm 5's two checks, the default without a reference file | 50 | No such pass | 62, 50, 66 | In one run |
| The coordinator's zone paused 8 s after the seal: to publication | | 48, 57, 62 | 34, 46, 48 | |
| The same, beyond the preceding round without a fault | 15 | 9, 10, 11 | 8, 23, 19 | In one run |
| 1,000 members: to publication | 15 | 49, 63, 45 | 21, 23, 24 | No |
| 30 members on one idle machine | Half of the old | 49, 45, 47 | 43, 41, 44 | No |
| The same on another machine | | 49, 47, 44 | 34, 36, 35 | No |

The one-machine rows are aa72913a and ed8cab56. Three consecutive rounds with a changing catalog took 39, 41 and 37 s on A, so the third round's tail is gone.
The first old round of 1,000 members was cut off by the script's timeout. The third figure is a replacement from A.

## Where the time goes

These are the second runs. A triple is half / 90% / last, and the shares are the nodes' means until 90%.

| Phase | Limit, s | Seconds | CPU % | Loop % | Sent / received, MB/s | Disk % | Waiting % | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Uploads | 7.0 | 15.6 / 17.1 / 17.3 | 36 | 32 | 81 / 109 | 7 | 9 | No tail: each update has chunks on every node |
| Tasks, from the last receipt | 2.1 | 3.3 / 8.8 / 8.9 | 16 | 17 | 15 / 4 | 0 | 19 | More work: the classifier's pooling (5.8 s) and fit (4.8 s), in series on one node |
| Storing and notifying | 0.5 | 3.6 | | | | | | The classifier's 122 MB leave one node |
| Downloads | 2.5 | 6.0 / 8.7 / 9.3 | 11 | 19 | 83 / 0 | 1 | 16 | A slower member machine; the busiest had 80% CPU |
| With the pass: uploads | 8.3 | 18.3 / 20.8 / 21.1 | 37 | 31 | 77 / 103 | 7 | 8 | |
| With the pass: tasks | 8.6 | 9.9 / 19.5 / 19.5 | 31 | 18 | 23 / 15 | 1 | 19 | The same two tasks (4.2 and 5.0 s) follow the pass |
| With the pass: storing, downloads | 0.6, 2.8 | 4.0; 5.8 / 6.4 / 7.5 | 13 | 20 | 103 / 0 | 1 | 17 | |

One upload took 15.4 s at the median and 17.1 s at the 99th percentile. Before this work, 5e0e948d took 128 and 112 s, and 193 s with the pass, on other machines.
One of them was about three times slower per byte. Its event loop was over 70% busy, its heartbeats were late, and replicas to it timed out and were repeated.

## Each change by itself

Only the relays were timed apart at full size, by disabling them in the new code. The other figures are local, mostly CPU time on a loaded machine.

| Change | Without | With |
| --- | --- | --- |
| [Relays](transfer-relays.md): uploads at full size, alternating | 23.7, 36.9, 33.8 s | 18.0, 25.7, 20.2 s |
| Relays: downloads at full size | 8.6, 9.4, 9.2 s | 9.0, 10.1, 8.3 s (no gain) |
| [Small parts only after loss](chunk-parts.md): a member's data requests | 296 | 39 |
| [The workers store the model](distributed-outputs.md), on different machines | 4.0 to 4.9 s | 2.1 to 3.5 s |
| [The graph's build](merge-latency.md) | 2.8 CPU s | 1.8 |
| [The classifier's reads](task-tail.md): all tasks of two blocks | 118 CPU s | 89 |
| [The pass](reference-pass-time.md), per input | 722 ms | 372 |
| [Stripes](input-stripes.md): the tasks of 100 small inputs | 23.7 CPU s | 13.3 |
| [The archive](archive-throughput.md): 200 small inputs | 30, 36 s | 6.9 to 7.5 |

The early merge's start with the burst was not timed apart.

## What stands in the way

1. **The classifier is two tasks on one node**, for 9 to 11 s, while most nodes are idle. Neither was split across nodes. Half of that would meet the first two rows in their best runs.
2. **Uploads use half of a link**, with no resource saturated. A replica is forwarded only after its chunk has arrived, and the slowest machine gets an equal share.
   Neither was changed, and their shares of the gap are not measured.
3. **A lost zone repeats work on two thirds of the cores.** The successor resumes about 7 s after the fault. In the second run, layers of 15 s followed, at twice the usual
   traffic, which suggests that they fetched their inputs again. The old release loses less time, from a slower round.
4. **With 1,000 members**, the first task starts after 4.5 to 6 s, and the first tasks take up to 8 s while their stripes arrive.
5. **One machine is not bound by its disk or its cores.** The round takes 32 s in memory, against 35 s, and needs 13 to 14 s of CPU time per core.
   Its uploads take 13 to 17 s at under half of the CPUs. The cause is not found.
6. **A member's reference passes** are 79% float32 products ([member-passes.md](member-passes.md)), so a fully trained ViT-B is no faster.

The archive's lag was not measured at full size.
