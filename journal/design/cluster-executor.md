# The cluster executor

**Problem.** The merge's graph has about 5,000 tasks at full size, and its inputs (26 to 36 GB) are spread over the
nodes by layer. It must finish in seconds, survive the loss of any node, and give the bits of the local executor.

## Design

| Question | Choice | Why |
| --- | --- | --- |
| Who schedules | One pure scheduler on the coordinator | About 900 tasks a second at most. Static assignment cannot follow machines that differ 2x, and needs its own recovery protocol. |
| Transport | One full-duplex HTTP request per worker | A request per task needs up to 256 TLS connections. The channel's lifetime also frees a dead coordinator's state. |
| Small results | Through the coordinator | Permutations are the expensive results. They survive a worker's loss, and their readers need no fetch. |
| Failures | Each removes one worker from the run | The number of retries is bounded, also under one-way partitions. |

The alternatives in this table were reasoned, not built.

## What 16 machines showed

All runs are single runs of `python -m benchmarks.round --members 60` on 16 machines of 8 virtual cores. The
figure is the time from the last acknowledgement to publication. Steps 1 to 3 ran on one set of machines and the rest
on another, whose network was slower, so only neighbouring rows on one set compare.

| Step | Change | Kronecker | Diagonal |
| --- | --- | --- | --- |
| 1 | One core per task; fetched chunks in a 512 MiB cache | 81 s | |
| 2 | Tasks borrow idle cores; fetched chunks stay open; liveness counts any response | 44 s | |
| 3 | Long tasks go to the least loaded holder; less tolerance for remote input | | 21 s |
| 4 | 8 solver steps instead of 32; the certificate skips all matching; each chunk prefetched once | 32, 38 s | 17, 21 s |
| 5 | The classifier's statistics pooled in parallel, with fewer copies | 19, 16 s | 14 s |

Steps 2 and 4 bundle several changes, because a run held 176 cores for three minutes. Measured alone:

- **One core per task against several.** 24 layer tasks used 24 of 128 cores. One Kronecker layer with 32 solver
  steps took 32.8 s on one core of such a machine, 13.8 s on four and 10.9 s on eight, for 33, 39 and 43
  core-seconds. Borrowing won. Splitting a layer into graph tasks would send each solver step's 16 MB over the
  network.
- **The classifier.** With 2,048 classes its layer took 26 to 31 s while the others took 12 to 15 s. On six local
  cores the change took it from 17.5 s to 10.0 s, with the same digest.
- **Memory.** A node's peak reached 6.7 GB within three rounds. With the classifier's change, and `malloc_trim` after
  each merge, it was 3.5 GB over three rounds. These two were not separated.

## Wrong guesses

- I expected page faults on the mapped chunks to dominate. Mapping and reading 500 MB took 0.04 s, and
  `MAP_POPULATE` changed nothing.
- A least-recently-used cache smaller than a layer is useless: averaging passes over all members 16 times, so by
  the code every pass fetched every remote chunk again. Fetched chunks now move to unlinked files.
- "Node unreachable" during the burst was partly the observer's fault. One node declared three peers dead in the
  same millisecond, as its own event loop came out of building the graph. Silence is now counted in loop steps.
- Hedging made things worse twice. A hedge of a layer task fetched 1.4 GB from the node that it was meant to relieve.
  With 1,000 small inputs, the estimate ignored the cost of each request; adding it took the slowest of four rounds
  from 16.2 s to 13.0 s, which is within the noise of one run.

## Algorithm 2 at full size

Single runs again, on 16 machines, in seconds from the last acknowledgement to publication. Step 1 ran on its own set
of machines, and a ViT round overlapped its last merge. Steps 2 and 3 and release 0.1.0 ran on a second set.

| Step | Change | MLP | MLP, a quarter carried | ViT, 20,000 classes |
| --- | --- | --- | --- | --- |
| | Release 0.1.0 | 20.1, 22.2 | | |
| 1 | Algorithm 2 as first written | 166: three merges of 35, 37 and 78 s | | Not published after about 3 minutes; a node had 7.8 GB |
| 2 | Row blocks, gathered certificates, early collection, workers store, in-place discriminant, one graph on the coordinator | 23.5 | 20.2 | 43.9, and 49.1 with carried inputs |
| 3 | Fewer releases of the GIL; a layer stays on the node that verified it | 17.6, 16.2, 16.1 | 20.4 | 83.2, and 52.5 with carried inputs |

Steps 2 and 3 gave the same four digests. The steps bundle changes, so each one's gain comes from the logged phases.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| `bytes.join` holds the GIL while it copies views. The coordinator lost its lease while it stored the model, twice in one round. | No join. Each chunk is stored by the holder of its tensors, with the coordinator as the fallback. | The merge was repeated | 1.4 to 2.3 s to store 500 MB |
| Results waited for the guard, although no unit had moved. | An empty condition skips a task at once, so finished layers are collected during the others. | 1.4 to 2.7 s after the guard | 0.2 to 0.4 s |
| A certificate fetched whole chunks of the next layer for a few uncertain units. | A task on each layer's node gathers them. | 9 to 10 s after the inspection | 0.8 to 1.3 s |
| The scheduler then took that node for a holder of both layers, and the influence pass called NumPy for every 64,000 elements. | Sparse reads do not count as fetched, and one kernel makes the pass. | Influence: 8.7 s | 2.5 s |
| Phases chose different replicas, and threads waited for the GIL between small calls. | Verification counts in a task's transfer time; identity permutations are dropped once; streaming blocks are larger. | Influence: 2.5 s; averaging: 135 task-seconds | 0.6 s; 102 to 117 |
| The coordinator built the graph twice, and listed the chunks of 5,000 tasks that it then skipped. | One graph, and lists on demand. | First task after 1.8 s | 0.9 to 1.2 s |

Local merges on 8 cores, with the inputs in the page cache. Each pair ran on one machine and gave one model digest,
except the last, whose runs had different machines, and different constants in the discriminant.

| Layers and members | Change | Seconds | Peak, GB |
| --- | --- | --- | --- |
| 4 of 2,048 x 2,048; 60 | Row blocks | 15.5 to 10.0 | 1.9 to 1.2 |
| 20,000 x 768; 60 | Row blocks | 29.5 to 17.5 | 2.4 to 1.2 |
| 11 of a ViT's sizes; 60 | Fewer releases of the GIL | 8.5 to 6.6 | 1.5 to 1.5 |
| 50,000 x 2,048; 24 before, 60 after | Row blocks, in-place discriminant | 66 to 49 | 7.3 to 3.8 |

Row blocks keep algorithm 1's bits, because the GEMM's rows are independent and a block is a multiple of its depth block.
Only sums over a whole matrix would change, so algorithm 1 computes those in one block.

Neither a shorter GIL switch interval nor higher `malloc` thresholds changed the time of five small layers (3.7 to 3.9 s).
Step 3 did not shorten the ViT's round: its classifier moved from a machine that took 14 s to one that took 31 s. The
scheduler does not know a node's speed.

## Left at that time

[task-processes.md](task-processes.md) continues from here.

- Nothing runs before the seal. Verification and the certificates' distances could run per upload.
- A layer is solved on one node. Splitting its rows would exchange 16 MB per solver step at width 2,048, which takes about
  as long as the step on this network. A large classifier exchanges less per operation and could gain, but its inputs are
  spread by member, not by row.
- Write hedging leaves nodes with 1.9 to 4.0 GB instead of 3.2, and the merge fetches the displaced chunks first.
- A coordinator that also runs nine layers on a slow machine can still miss its heartbeats, and its successor starts again.
- From independent starts the matching wavefront takes 21 s for 680 to 850 task-seconds, so about a third of the
  cores are busy, and the aligned candidate can only start after it.
- With 1,000 small members, a layer task fetches 1,000 chunks one request at a time.
