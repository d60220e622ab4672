# Merging before the seal, and resuming a merge

## Problem

One traced round of ViT-B/16 with 20,000 classes, 60 members and 16 machines was published 17.7 s after its last acknowledgement.
The first task began at 2.0 s, the classifier ended at 13.9 s, collecting took 2.1 s and storing 1.5 s.

| Tasks | Wall time, summed | CPU time | Waiting for inputs |
| --- | --- | --- | --- |
| Layers | 260 | 324 | 39 |
| Classifier | 12 | 16 | 3 |
| Inspections and outlier measurements | 150 | 38 | 114 |
| The rest of the certificate | 41 | 9 | 32 |

## Options

| Option | Assessment |
| --- | --- |
| Measure each upload on arrival | I expected to move 170 task-seconds. The trace shows 38 core-seconds, 0.3 s of the cluster; the rest was waiting. It would need a second path through the kernels, and a cache key per measurement. Not built. |
| Build the matching tasks lazily | It saves under 1 s, which the next option hides. Not built. |
| Store each output chunk as soon as it is final | The smallest file takes 0.6 to 0.9 s and all three about 1.4 s, so it would save about 0.6 s. Not built. The coordinator fetches speculative results early instead. |
| Predict the merge request, and start the unchanged graph | Uploads declare their digests first. The request's digest is the only cache key, no bit changes, and the same key lets a successor resume. Chosen. |

## Measurements

Seconds to the last acknowledgement + from there to publication; one ViT round each. A pair ran on the same machines, and rounds of equal
code differ by up to 12 s, so one pair proves little.

| Change | Without | With |
| --- | --- | --- |
| Early merge from the start of a burst | 32.9 + 13.2 = 46.2 | 40.9 + 6.8 = 47.7 |
| Early merge from the first acceptance, with later hedges of its fetches | 28.5 + 15.7 = 44.2 | 36.5 + 12.0 = 48.5 |
| The same, the last member 40 s late | 44.4 + 17.1 = 61.5 | 46.3 + 14.9 = 61.2 |
| The same, a burst on 3 machines (from the nodes' logs) | 103 + 23.6 | 100 + 12.1 |
| A lost coordinator; different machines, and with faster kernels too | 24.5 | 14.0, 14.2 |

Batched chunk requests, transitive speculation and early collection have no figure of their own. Before the batches, chunk requests were
12 of 63 s in a profile of the layers' main threads. The tasks' CPU time fell from 385 to 230 core-seconds through
[the solver](int16-solver.md), not through the executor.

**On 16 machines the early merge moves the wait and does not shorten the round.** Their tunnels and event loops are full during a
burst: the received rate was 15 to 25% lower with a running job, even while no task computed. The coordinator spent 2.1 of 18 s of its
GIL on the job, and receives up to 0.9 GB more than other nodes; every member waits for the slowest node. I kept it, because it saves
11 s where uploads take longer than the merge, as they should on members' own links. That case is measured only on 3 machines. On 16
machines, starting with the burst also raised the peak memory from 3.3 to 4.3 GB.

## Failures and wrong guesses

- A successor took the pending inputs from the resumed run's old job, and waited 40 s for a repair to report them. It now uses its own.
- A node missed heartbeats in the burst and left the job, but still received its layers. Other nodes fetched them after the seal, so
  workers may now join again while uploads arrive.
- `nice 10` for the early job did not protect the uploads, and cannot be undone at the seal. On a loaded machine a test's merge of 25 s
  then exceeded 120 s, probably for that reason. It is removed; the figures above and in docs/reference/performance.md were measured with it.
- A third of the layers' CPU time is system time. One `malloc` arena, a higher trim threshold and huge pages changed it by less than the
  noise between runs.
- Between two nodes, 1 stream carried 50 MB/s, and 2 to 8 streams 59 to 115, without a trend. Results use one stream.

## Left

[merge-latency.md](merge-latency.md) continues from here.

1. Repeat the pairs above at least three times, also with `--traffic uneven`. If bursts stay slower, start only when few bytes remain.
2. The classifier's task takes 5 to 10 s on about 2 cores, and a late member's classifier arrives last. It decides the late case.
3. In two ViT bursts a layer waited 8 to 9 s for chunks on another node. Whether its replicas or its task were misplaced is not known.
4. Store the base's chunks on their layers' primary nodes when a round opens. Nearly every first task waits for them.
5. A round that its deadline closes gets no early merge, and one discounted input voids all speculative layers. Neither is timed.
6. Peak memory is 4.4 to 5.6 GB for the MLP and on 3 or 4 machines. Tasks may use half of a node's memory, so nothing limits them to 4 GB.
7. 95b0191 took 43.2 and 31.6 s to publish the MLP, and did not finish a ViT round within the benchmark's 230 s.
