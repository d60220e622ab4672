# The serial time around a merge's tasks

All full-size figures are single rounds of 60 ViT-B members on 15 nodes in three zones, 30 ms apart. [Storing the result](distributed-outputs.md) has its own entry.
The changes below were not timed at full size one by one. The local machine ran at a load of 70 to 200, so only its CPU seconds and counts are given.

## The start

The coordinator now logs the end of each stage. The first task began 5 to 8 s after the merge did:

| Stage | Seconds | Change |
| --- | --- | --- |
| Reading the job | 0.9 to 2.7 | The inputs and the base's header are read concurrently. |
| Recording the attempt | 0.6 | It has three serial requests instead of five, and after a seal it runs beside the job's reads. |
| The job document, and the channels | 0.6 to 0.9 | |
| The graph | 2.0 to 3.3 | Views list the reads of a conditional task on first use, and copy a task without `dataclasses.replace`. |
| The scheduler | 0.6 to 0.9 | |

From a shared start, most of the graph's 8,838 tasks are skipped. Parsing the job and building the graph took 2.78, 2.72 and 3.01 CPU s, and now take 1.67, 1.89 and 1.83.
The tasks, their dependencies and their reads are equal. A first version gained half of that, because a relay asked every task for its keys.

**The early merge starts with the burst.** It had waited for the first acceptance. Once the uploads were fast, they all ended within 4 s, so the merge began 0.7 to 5.3 s
before the last receipt, and most of its start followed the seal. The [earlier reason](early-merge.md) to wait was a saturated event loop and the coordinator's collection; both are gone.
The merge also stores its files as soon as the coordinator reads the seal, and no longer after the reviews and a second attempt's record.

## Scheduling

| Observation | Change |
| --- | --- |
| During a reference pass, 100 selections of the model change took 28 s and 23 task-seconds. Their holders had no free slot, and some ran again on other nodes. | A task without reads, memory or cost takes no slot, and runs on threads of its own. |
| One machine was about three times slower. It had 110 task-seconds against a mean of 49, and layers took up to 26 s on it. | Each worker's times are compared with the others' in the same phase. One that is over twice as slow is the last choice, and its tasks are hedged sooner. |
| No task was hedged while uploads arrived. | A hedge that needs no fetch is allowed. |

Tests check these decisions; their gain in seconds is not measured. Running short tasks on the coordinator would save about ten round trips, 0.3 s. It was not built, because
some of them compute for long with 1,000 members, beside the loop that holds the lease.

## A lost zone

With the coordinator's zone paused 10 s after the seal, a round took 67 s instead of 44, before these changes. The successor had the lease after 5.5 s, and resumed 5.7 s later.
The other 12 s were repeated work on two thirds of the cores.

| Cause | Change |
| --- | --- |
| The lease's timeout grows with the holder's recent load, up to 24 s. | Not if exactly its zone is unreachable. |
| Reading the job and recording the attempt took 1.7 and 1.1 s. | They overlap. |
| A result of a lost node was computed again although others had received it. During a pass, every node has every layer. | Workers report their copies, to the coordinator and to a successor. |
| After 20 s of silence, workers dropped all results. One lost process could also count as two crashes, which delays a merge by 20 s. | [Fixed](../bugs/failover-repeats-merge.md). Neither occurred in that round. |

## Left

1. The graph is still built twice per node, once on a thread beside the event loop. Locating the tensors of 60 different tables takes 0.6 of its 1.8 s, and the alignment's skipped tasks most of the rest.
   A round that its deadline closes, and a replay, wait for all of it.
2. Identity permutations of 3,072 units exceed the inline limit with 60 members. Fetching them added 0.3 to 0.7 s to each of three hops at the end of the alignment.
3. A lost zone's share of the work is repeated by a smaller cluster. No change here shortens that.
