# Task processes, and verification by checksum

## Problem

One round of algorithm 3 on the threaded executor: ViT-B/16 with 20,000 classes, 60 members, 16 machines of 8 cores.
Publication came 41.6 s after the last acknowledgement. The three nodes that were inspected mostly used 1 to 4 cores. In a
replay under a profiler, a healthy node missed its heartbeats and left the merge. That profile had 129 of its 397
thread-seconds in reading and hashing chunks: each local one was hashed as a file, and again as a memory map.

The roofline was wrong too. `benchmarks.machine_limits` timed NumPy's GEMM, with a median of 373 GFLOP/s. The merge's own
kernel reaches 904, so the 24 TFLOP that were counted for algorithm 2 need 1.7 s.

## Options

| Question | Choice | Rejected, by reasoning unless it has a figure |
| --- | --- | --- |
| How a process gets a task | A fork server loads the kernels, its child builds the job's graph, and that forks the task processes. | Pickling tasks fails on closures. A graph per process costs 0.5 s of each core. `multiprocessing`'s fork server cannot add the level for the job. |
| Inputs | The node passes file descriptors, so the page cache is the shared memory. | Paths race with deletion, and need named files for fetched chunks. |
| Results | Copied over the socket. Tasks without reads run in the node and copy nothing. | Shared memory would save little: receiving was under 1% of a task's samples. |
| Checksum | CRC-32C per 256 KiB, at 21 GB/s, computed before the upload's SHA-256 | The earlier 64-bit sum misses two exchanged pages, which matters once it must cover days instead of seconds. |
| When to compare | After each task. A mismatch or a crash repeats the task once with verified files. | Also before, in the node. That was step 2 below: for 2 to 3 s the node read files while its tasks waited. |
| Small chunks | Up to 64 per request | |

A change that a task reads and that disappears before the task ends is not detected. That was so before too. A restart loses the
checksums, so the next merge hashes each chunk once.

## Measurements

Seconds; `python -m benchmarks.round`. Each step ran on other machines, and steps 1 and 2 once. Algorithm 3's classifier
changed between the steps, and step 1 included the compilation of some kernels.

| Step | First task | Inspection ends | Classifier's task | Last acknowledgement to publication |
| --- | --- | --- | --- | --- |
| 1. Threads | 2.0 | 13.7 | 15.0 | 41.6 |
| 2. Processes, checksums, [primary nodes](placement.md#a-primary-node-per-layer), [speculation](speculation.md) | 2.3 | 7.0 | 15.9 | 22.0 |
| 3. No pass before a task; workers report ready before they build the graph; separations start at once; inspection in row blocks; row kernels in the classifier; higher `malloc` thresholds | 1.9, 1.3, 1.2 | 5.8, 3.8, 4.4 | 8.4 in a replay | 15.6, 13.9, 12.4 |

A round on 16 machines took 2 to 5 minutes, so only these changes have a figure of their own:

| Change | Evidence | Without | With |
| --- | --- | --- | --- |
| Processes | Task-seconds of all layers in a round and a replay, steps 1 and 2. Placement contributes. | 571, 509 | 286, 263 |
| Known checksums instead of one hash | The first replay after a restart and the next three, without speculation | 18.2 | 14.9, 15.4, 14.0 |
| Speculation | Replays on the same machines | 14.9, 15.4, 14.0 | 12.2, 12.9, 11.5 |

On one idle machine, `cf9a272` alternating with `00834f0`, each run checked against an offline merge:

| `python -m benchmarks.round --late-seconds 8` | Before | After | Node's peak, MB |
| --- | --- | --- | --- |
| `--nodes 4 --threads 4 --members 250 --layers 3 --width 64`: processes and batches | 3.1, 2.9, 3.2 | 1.5, 1.5, 1.5 | 268 to 498 |
| `--threads 2 --members 3 --layers 400 --width 4 --start independent` | 7.4, 7.8, 7.1 | 6.5, 6.3, 5.6 | 188 to 366 |
| `--threads 2 --members 8 --layers 6 --width 768 --start independent` | 4.6, 4.9, 4.6 | 4.9, 5.0, 4.3 | 305 to 454 |

Those runs took 15% more CPU time in all, start-up included.

## Wrong guesses

- Processes did nothing for the classifier, which is one task. It used 2.2 of 8 cores on an idle node, in thousands of small NumPy
  calls. With fewer and larger calls it uses 3 to 4.
- The last case above first took 8.3 s against 6.2 s, and I suspected the copies of results. Those runs began right after the nodes'
  start, beside the two other cases. With 8 s of delay and less load the difference vanished, so the fork server's start is the
  likely cause.

## Next

The 13.9 s were spread evenly: the start took 2.1 to 3.2 s, the classifier 7 to 8 s on one node, and the output 2.2 to 3.3 s. With the
coordinator killed, publication took 24.5 s. [early-merge.md](early-merge.md) continues from there.

## Small tensors

With 200 members and layers of 59 units, reading took 57% of the tasks' time: each read of a few hundred bytes copied and verified a segment of
256 KiB, and a task reads each tensor several times. A task now keeps up to 32 MiB of verified tensors of at most 64 KiB, and their last segment.

All tasks of 60 members and 30 such layers, on one thread at a load above 100, took 6.0, 5.9 and 6.1 CPU seconds before, and 4.3, 4.2 and 4.3 after,
with the same digest. The two caches were not measured apart.
