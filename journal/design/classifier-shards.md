# Sharding the classifier by classes

## Problem

[One task](classifier-tasks.md) fitted the classifier. With 200,000 classes and 1,280 features it took 49 of a merge's 74 s and 6.4 GB, and the
estimate refused 8 GB nodes. Both of its results, of 0.8 GB each at 1,024 features, left one node for the coordinator and again for the replicas.

## Options

Most steps are row-wise, given about 35 statistics of the catalog. The exception is a class without samples, which needs its four nearest measured classes.

| Option | Judgement |
| --- | --- |
| One task that streams its matrices | Reasoned. It keeps three matrices, the cores of one node, and 3.3 GB on one link. |
| A map and a reduce stage for each statistic | Reasoned. Exact, but about 15 barriers that each copy every block's state, and a second implementation beside that of small catalogs. |
| Neighbours only within a block | Reasoned. With 13 blocks in random order, a class would keep 0.7 of the nine other variants of its brand. |
| Blocks of similar classes | Reasoned. Each hyperplane cuts about a sixth of the look-alike pairs, and the outputs need a transposition. |
| **Run the formulas on a sample and record each statistic; repeat them on each block with its neighbours** | Chosen. There is one implementation, and the statistics that cost most were already fitted on samples. |

`SharedValues` is the record. A block's task cannot read the inputs, so a statistic that needs them and bypasses the record fails at once. The refactoring kept the
digests of catalogs with 20,000 and 100,000 classes. With sharding forced on for every size, the tests of the classifier, the heads, the catalog and the reference inputs pass.

Three things a sample cannot give:

- **Neighbours.** One task searches the base's rows in 256 dimensions. Of the four neighbours, 91% are of the class's brand, against 93% with the final means in all dimensions.
- **The hardest pairs and competitors**, for calibration and the bound on absent classes. The sample includes the true neighbours of 256 anchors. Those come from the
  pooled means too, because an untrained base has none.
- **The guard's distance.** It is summed over the blocks, and one decision covers them all.

A frozen or unmappable classifier used to take the Kronecker solution, at 44 bytes per weight. A sharded one takes the plain mean. That case's accuracy was not measured.

## Accuracy

`experiments/classifier_shards/compare_accuracy.py`: 50,000 Gaussian classes in brands of ten, 384 features, 8,000 test samples. A quarter of the classes is absent
from rounds 2 and 3. No constant was tuned. The middle row is the unsharded classifier on slightly different samples, which shows the noise.

| Accuracy in rounds 1, 2, 3 | Seed 0 | Seed 1 | Seed 2 |
| --- | --- | --- | --- |
| Unsharded | 75.5, 79.0, 80.3 | 74.2, 79.0, 80.3 | 75.1, 80.1, 80.3 |
| Unsharded, other samples | | 74.3, 79.3, 80.4 | 75.1, 80.1, 79.8 |
| Sharded | 74.6, 79.6, 80.1 | 74.2, 79.5, 80.9 | 74.8, 79.9, 79.4 |

The mean difference is -0.1 point, and -0.8 on the absent quarter in rounds 2 and 3, where other samples move it by up to 2.5. A fourth seed's round 2 gave +0.5 and +0.7,
with the later rule for absent classes.
The confidence stays within 0.6 point. No image task has so many classes.

## Time and memory

`benchmarks.merge.large_catalog --classes 200000 --members 20`, single runs at a load of 120 to 150 on 32 cores. A quarter of the classes has no samples.

| | Core-seconds | Largest task, GB | Critical path, s |
| --- | --- | --- | --- |
| One task, 4 threads | 123 | 6.4 | 60 |
| Sharded, 1 thread | 136 | 0.86 | 31 |

The neighbours are computed twice, so the total rises. One process that runs all tasks still holds all blocks: 6.0 GB with one thread, and 7.8 with four.

| Task | Traced peak with its dependencies, MB | Estimate |
| --- | --- | --- |
| `block` | 856 | 1,372 |
| `fit` | 574 | 1,512 |
| `pool` | 391 | 566 |
| `search` | 337 | 566 |
| A part of the weights | 159 | 320 |

The first two estimates allow for more neighbours, and for a cosine head. Two nodes of 8 threads that were told they had 8 GB merged 200,000 x 1,024 with a peak of 4.5 GB;
their estimate was 5.3 GB. Without a base nothing is sharded, so admission now depends on the initial model.

## The rest of the path

Each of these came from a task timeline on 16 machines, or from a profile. None changes a bit of the model, except the last.

| Cause | Measured | Change |
| --- | --- | --- |
| Rows that an input lacks counted as distance from the base | Every such input was matched, and a round did not finish in 3 minutes | The separation test uses each input's own rows |
| One task fetched the whole base for the residual stream's separations | 75 s for ViT-L, 12 s for ViT-B | A sum over layers, which is a lower bound. A subset of the layers would be valid too, but far below the distances, which cover all. |
| Fusion joined the LayerNorms of all layers | 8 GB fetched to one node, in 48 s | A model with large layers is not fused |
| Every task process decoded all inputs' class names | 1.5 s each for 45 inputs | One task |
| A retired row made each process read the whole base | Not timed | Sums by block, once |
| With 20,000 classes, pooling waited for the weights' parts | 77% of 8.2 core-seconds | A part of its own: 5.9 beside them, 2.1 after |
| A long task had one core of a busy node | 11 s for 8 to 10 core-seconds | Cores are shared by estimated cost, and a waiting task gives them up. Not measured alone. |
| NumPy decoded each quantised input seven times | 0.6 ns per element in the cache, 1.2 outside | A kernel: 0.2 and 0.8 ns. A layer of 768 x 3,072 takes 4.0 core-seconds instead of 4.7. |
| `numpy.unique` on all inputs' classes, in every pooling task | 0.33 of 1.6 core-seconds with 12 inputs | `bincount` |
| The coordinator fetched the blocks after the decision, and a storing worker whole results | 7 and 15 s together with the storing itself | Each block at once, and only the ranges. Not measured alone. |
| The mean step held a matrix of zeros for the classifier | 205 MB, in the merge and in every download | Only its scales |

Scoring and quantising a layer's result take under a tenth of its task, so they were left alone.

## Left

- The coordinator still receives every file, because their SHA-256 is sequential: 3.4 GB for ViT-L with 200,000 classes. Other nodes could hash the side outputs,
  and the backbone's chunks could be stored while the classifier is fitted.
- The node with the statistics pools all blocks, and sends 1.3 GB. The one with the weights sends 1.2 GB, but only after the fit, because no block has a node before.
- An input that lacks classes is matched as soon as one unit is uncertain.
