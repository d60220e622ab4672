# Reading many small updates by layer

## Problem

1,000 members of a ViT with 200 tensors and 1.6 MB upload 3 MB each, with 641 keys and a descriptor of 109 kB. On 15 nodes, the last receipt to publication
took 48 s, against a target of 15. Each update is one chunk, so all tasks had the same chunks. The scheduler kept them on the few nodes that had fetched all 3 GB.
A task also copied and verified a segment of 256 KiB for nearly every tensor of a few hundred bytes, and the coordinator read every descriptor after the seal.

## Options

| Question | Choice | Rejected, by reasoning unless it has a figure |
| --- | --- | --- |
| What a task fetches | A *stripe*: one layer of up to 128 inputs, assembled from byte ranges. The executor treats it as a chunk, so a task has 8 and not 1,000. | Smaller stored chunks change the format, and multiply the files and fsyncs of an upload. |
| Who verifies | The worker hashes each tensor. The job has one digest per stripe, over the block digests in the descriptors. | The holder's checksums cover 256 KiB for each range, and not the transfer. All block digests would add 20 MB to the job. |
| The holder | Reads ranges without the replica's header | With the header, it parsed 641 block sizes for three short reads: 3.8 of 14.2 thread-seconds in a profile. |
| A wrong digest | The stripe is assembled from whole, verified chunks | A digest per input and layer would name the replica, but there are 75,000. |
| A late holder | The next holder after 4 s, and then all again with 60 s | Whole chunks after a timeout add load to an overloaded cluster. |
| The location | Each layer has one node, with about equal bytes | Without one, a layer's first tasks start on different nodes, and each fetches it. |
| Descriptors | The coordinator reads those of accepted uploads while the round is open | A faster decoder: sharing the entries among equal updates took 2.5 ms each against 2.3, though it now also yields the binary digests. |

Pending inputs, inputs that only the archive has, and released algorithms use chunks.

## Measurements

`experiments/small-objects/publish.py`: replays of 250 members on six nodes with one thread, alternating, at a load of 60 to 85 on 32 cores. All had one digest.
The new commit also has that day's changes to the transfers and the merge.

| | 5e0e948d | c2533c4f |
| --- | --- | --- |
| Seconds | 34.6, 38.1, 24.2 | 19.3, 13.2, 11.4 |
| Nodes that ran over 1 s of tasks | 3 | 6 |
| The nodes' own processes, CPU seconds | 56, 59, 53 | 32, 28, 30 |
| Task processes, CPU seconds | 68, 74, 66 | 41, 38, 42 |
| MB between processes | 1,684, 1,708, 1,490 | 682, 622, 569 |

| Change by itself, CPU seconds | Without | With |
| --- | --- | --- |
| Reads as views of a stripe: all tasks of 100 members on one thread | 23.9, 24.3, 22.8 | 13.5, 13.5, 12.9 |
| Translating equal keys, and listing the old bases, once: the graph of 1,000 members | 1.8, 2.2, 2.1 | 1.2, 1.2, 1.3 |
| `plan_chunks` on tuples: the catalog of 50 tables, with its stripes | 0.41, 0.46, 0.49 | 0.34, 0.38, 0.43 |
| No pass over the keys of a single-chunk input: the scheduler, for 3,879 simulated tasks, once | 5.4 | 1.9 |

With 1,000 members of an MLP of 0.13 MB on four local nodes, one run each, loading the job took 0.23 s after the prefetch and 1.12 s in a replay.

## What failed

**Stripes for every task.** Among 1,000 inputs one needed matching, so 1,400 match tasks ran. Each reads all layers of a few inputs, and listed the stripes
of 128. A task now uses stripes only if they have fewer bytes than its chunks.

**No prefetch after a sparse task's read of the base.** That saved it the inputs, but it then had to fetch the base's chunks one by one. Those now come last in its list.

**On 15 nodes in three zones**, one round at 7a65e35d, before both corrections, took 82 s. The coordinator lost its lease 33 s after the seal. Its successor
read the descriptors for 20 s, one page of 20 at a time. It needed 5 s more until the first task, 10 s for the stripes and all layers, and 10 s for the alignment.

Near the alignment's end, peers found that successor unreachable too. The likely cause is the tasks that collect the permutations: each worker gets about 700
inline results at once, and encoding one takes 0.25 ms per worker. Each is now encoded once, and five pages of descriptors are read at a time.
Neither change was timed on many machines.

## What stands in the way

- A successor and a replay read all descriptors again. Storing the stripes' digests with the seal would avoid that.
- The first tasks waited up to 8 s for their stripes. A node reads and hashes them under one GIL, 5,000 file reads and 43,000 digests.
- One input that needs matching runs every match task of every stage, although nearly all return their input.
- A layer is one task, with Python time per member. The patch embedding takes about 5 CPU seconds, and the classifier 4.
- A node plans the chunks of each distinct table for 7 ms. This workload has 50; members with 1,000 different class counts would need 7 s.
