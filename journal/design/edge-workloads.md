# Long histories, many tensors and cold starts

`python -m benchmarks.shapes`, on the same tree without and with the changes, alternately, three times each;
`docs/reference/performance.md` has the machine. Median and range, in seconds:

| Change | Measurement | Before | After |
| --- | --- | --- | --- |
| Chain pages | Verifying 400 versions | 21.2 (21.0-21.7) | 1.1 (1.0-1.2) |
| Packing and fusion | 4,096 tensors, diagonal | Unfinished after 75 | 33.5 (31.6-36.4) |
| | 4,096 tensors, Kronecker | Unfinished after 75 | 40.1 (37.6-45.8) |
| Parallel compilation | First demo | 35.7 (33.3-42.8) | 20.2 (18.9-26.1) |
| | First demo minus second demo | 23.1 (20.1-29.5) | 7.3 (5.8-14.6) |

## The manifest chain

Each version took two requests, so the member's rate limit set the time. A page now holds up to 100 signed manifests
with their statuses, and fewer in a large federation. One evidence file per page would save fsyncs, but pages overlap
between calls, and a fork inside a page needs its own bookkeeping. The files therefore stay one per manifest, and are
synced concurrently.

## 4,096 tensors

The graph had 67,600 tasks for three inputs, and 12 s of work on one core. Single runs on a loaded machine:

| Step | Tasks | Seconds |
| --- | --- | --- |
| The alignment packs runs of 64 tiny steps; other tasks of equal depth are fused | 676 | 34 to 44 |
| Packed steps are not fused again, which had serialised the wavefront | 1,131 | 33 |
| Tasks on tensors of at most 1,024 elements run one at a time in a process | 1,131 | 27 |

The second step alone gained nothing: with three threads per node, the same sweeps took 46 task-seconds instead of 17,
because each kernel call hands over the GIL. Fusion by depth alone cannot help the matching, which is a chain through
all layers. What remains is the Python overhead of 33,000 matchings, and building the graph.

With the later changes to the executor, among them one graph per job on the coordinator, a second alternating series
went from 29.8 (28.2-32.0) to 26.5 s (26.1-30.0) with diagonal importance, and from 40.6 (36.4-43.1) to 33.9 s
(32.5-36.3) with Kronecker factors.

## Compilation

Compiling all kernels takes 35 s of CPU time, and Numba holds a global lock, so threads cannot share it. Shipping
machine code would tie a package to one CPU type. Helper processes fill the disk cache instead, while the caller
compiles the alignment. The caller never waits for a helper, so a failed one only costs time.
