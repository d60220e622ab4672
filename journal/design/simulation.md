# Simulating a federation

A team that wanted to try its model needed 35 lines and a cluster. With `merge_updates` alone it lost the drift correction and the mean
step. The accuracy benchmark had the same problem: it ran `RoundTrainer`, and repeated `Member`'s handling of mean steps, discounts and
late rounds in code of its own.

| Option | Result |
| --- | --- |
| `RoundTrainer` and `merge_round`, as the benchmark did | A second copy of the round logic. `train_model` would get another object than the `Member` of production, without its input checks and label counts. |
| `LocalCluster` in the background | It cannot drift, but it is a cluster: ports, certificates and node processes. It has no way to publish a plain mean, which the baselines need. Not built. |
| **A `Client` that answers from memory** | Chosen. `Member`, its state directory and `merge_round` run unchanged. The copy is limited to about 15 short client methods. |

A client method that `Member` starts to use raises `needs_cluster` in `tests/torch/test_simulation.py`. The same file runs four members
for three rounds in the simulation and on a cluster, once with an exploded update, and compares the digests of every update and version.

The baselines are federations whose versions are plain means, so they train through `Member` too, with the same loss. The pooled
loader mixes samples rather than batches, because batches of single members would give BatchNorm each member's own statistics.

## The benchmark

It keeps its own loop, for absent and late members and for SCAFFOLD, and now runs `Member` on `SimulatedFederation`. Balanced accuracy
of each version, on seed 100:

| Task | `RoundTrainer` | `Member` |
| --- | --- | --- |
| `catalog-small` | 74.5 / 90.4 / 92.5 / 93.0 | 74.5 / 90.4 / 92.5 / 93.0 |
| `catalog-small`, a quarter absent and one late | 62.0 / 77.6 / 80.9 / 82.4 / 82.7 | 62.0 / 77.6 / 81.0 / 82.4 / 82.6 |
| `small-images-cnn` | 53.9 / 70.1 / 74.1 / 76.5 | 54.0 / 70.4 / 73.9 / 76.2 |

The experiments that subclass `ProductMember` or read `strategy.spec` run at commit c30d0bf.
