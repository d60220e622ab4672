# Label counts and update samples from a stream

## Problem

`Member` read a stream about four times beyond training (799,300 samples for a stream of 200,000), never returned from an
endless one, cached label counts for a week, and saw only rank 0's shard.

## Options

`experiments/member-streams/compare_sources.py` has five members with 40,000 samples of 200 skewed classes, and an MLP. In
the *grouped* order, the first 7,375 samples, about what `start_round` reads, hold a third of a member's classes. The figures
are balanced accuracy in percent after round 3, for seeds 0 and 1, with algorithm 3.

| Label counts | Samples for the update | Grouped | Shuffled |
| --- | --- | --- | --- |
| Exact | Exact | 64.5, 53.0 | 78.7, 78.7 |
| The stream's start | The stream's start | 43.3, 37.6 | |
| Exact | The stream's start | 45.2, 39.0 | |
| Exact | Recorded during training | 63.0, 53.6 | |
| The start + the labels trained on + the last round, scaled to the start | Recorded | 55.5, 51.5 | |
| The maximum of those three, with the last round fading | Recorded | 55.5, not run | |
| **The maximum of the first two, + the last round scaled to the samples still to come** | **Recorded** | 60.3, 50.3 | 78.0, 78.1 |

A bounded read of the stream's start loses 15 to 20 points, and recording recovers nearly all that is due to the samples.
Two seeds do not separate the last three rows. The last was chosen because it is exact for a steady shuffled stream, and
ends without a prior for a class that has left.

## The gap to exact counts

`experiments/member-streams/compare_priors.py` changes only the prior, on the same task with a later state of algorithm 3. The
figures are mean balanced accuracy after round 4. A *sparse* stream is shuffled, and has only the classes of the grouped one's
start. A *short* round trains on that start alone.

| Label counts in the prior | Grouped, seeds 0-2 | 3-5 | Shuffled, 0-2 | 3-5 | Sparse, 0-2 | Short, 3-5 |
| --- | --- | --- | --- | --- | --- | --- |
| Exact | 73.6 | 72.6 | 82.1 | | | |
| Exact x 1.01, which shows the noise | 73.7 | | 82.2 | | | |
| **Counted, as above** | 71.9 | 72.1 | 82.2 | 81.0 | 57.9 | 52.6 |
| Exact in round 1, then counted | 73.4 | | 82.1 | | | |
| Counted, with the current batch | 71.6 | | 82.1 | | | |
| The same, and the last round predicts only the labels still to come | 71.7 | | 82.2 | | | |
| The last 7,375 labels | 69.8 | | 82.1 | | | |
| In round 1, + a uniform share that follows the labels which the start lacked | 72.1 | | | | | |
| In round 1, + a tenth of the start's size, spread uniformly | 72.2 | | | | | |
| In round 1, + the start's size, spread uniformly and decaying | 73.0 | | | | | |
| In round 1, + the start's size, spread uniformly | 73.3 | 73.6 | 81.9 | 80.8 | 58.2 | 52.5 |

On a shuffled stream the counts cost nothing, so the 0.7 points above come from noise or from the samples. On the grouped one
they cost 1.1 points, nearly all of it in round 1. The guess that the prior's lag or its changes were the cause was wrong. What
helps is a prior for classes before they arrive, and the start cannot tell those from classes that the member lacks.

The last rule closes the gap: it gains 1.5 points on the grouped stream. It loses 0.25 on the shuffled one, on five of six seeds,
and 0.6 to 0.9 in round 1 of sparse and short ones. Shuffled shards are the usual case, and flat priors harm scarce data
(adaptive-merge.md), so it was not adopted. It has not been measured on a pretrained model.

## Recording

- Recording features instead of inputs would need little space, but the update needs the features of the final weights.
- Memory does not hold 64 images of each of thousands of classes, and a restart would lose them, so they are files.
- The store keeps the lowest content hashes. Unlike a random reservoir, it is unchanged when the steps since a checkpoint are
  repeated, and it counts an image once over several epochs.
- Ranks first shared the limit of 64 samples per class, by their running counts. Each rank's share then depended on the order of
  arrival, so a restart changed the update. Each now keeps its own lowest 64, and sends those that are among the lowest of all.
  That takes more disk, within the same bound.
- Distinct hashes could also estimate a stream's size, but augmentation defeats that. Members' weights would then depend on
  whether they augment, so a long stream weighs what was trained on.

## Ranks

A checkpoint is often saved by rank 0 alone, where no collective is possible, so the counts are summed in every step.
[join-step-collectives.md](../bugs/join-step-collectives.md) tells how that works under `DistributedDataParallel.join`.

## Cost at catalog size

Each forward pass of an isolated model saved and restored every reachable container, including the class names and
`id2label`. Tables of names are now skipped. What remains of `finish_round` at 200,000 names is arithmetic on samples x logits.
