# The comparison with Flower

The target is a whole round at least twice as fast as Flower's plain FedAvg on the same machine. The decision was
which Flower to compare with, and what a round includes. docs/reference/performance.md has the method and the tables.

## Set-up

- **Both runtimes.** The SuperLink is what Flower supports, but the deprecated `start_server` has fewer processes and
  copies, so leaving it out would favour us. It was faster in every run, and is the harder comparison.
- **No TLS, database, evaluation or dependency installation for Flower.** Its members memory-map their weights, and
  its timer starts after they have connected. The SuperLink still starts a ClientApp process for each message.
- **The same transfers.** A Flower round is download, upload, average. A fedmerge round is upload, merge, download.
  `benchmarks.round` hashes the updates before its timer starts, so the comparison adds that time back.
- Flower's result depends on the arrival order, so it is checked against the weighted mean within 1e-6.

## Runs

8 members x 403 MB, idle 32-core EPYC with AVX2, seconds, in the order of execution:

| Run | Baseline, diagonal | Baseline, Kronecker | SuperLink | `start_server` | Diagonal | Kronecker |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 47.0 | 27.1 | 63.8 | 50.4 | 16.7 | 19.5 |
| 2 | 35.1 | 30.9 | 71.2 | 43.2 | 20.4 | 24.5 |
| 3 | 47.9 | 36.8 | 81.8 | 43.9 | 16.2 | 19.2 |

The medians meet the target against both runtimes. Kronecker's run 2 against `start_server` misses it, at 1.8. The
host delayed the virtual CPUs by 60 CPU seconds during fedmerge's run 2, and by 150 during run 3 of the baseline and
Flower, against at most 13 otherwise. The baseline would have missed the target against `start_server` with both kinds.

## What it does not show

- **Small models.** While debugging with 3 members x 17 MB on a loaded machine, one run each, `start_server` took
  1.1 s, diagonal 2.4 s, the SuperLink 7.4 s and Kronecker 7.9 s. From that I expected to lose at full size too.
  But `start_server` holds 16 GB for 3.2 GB of updates there, in one Python process.
- **Later rounds.** Only first rounds are timed. A later one may reuse memory that the first had to fault in, on
  either side.
- **Independent starts**, where fedmerge aligns and FedAvg's time stays the same.

Half of the Kronecker round is the merge. The upload takes 7.2 s where two replicas need 3.7 s of the disk, and has
not improved since the baseline; it is the largest part of the diagonal round.
