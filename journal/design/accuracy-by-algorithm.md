# Accuracy by algorithm

[The manual](../../docs/reference/accuracy.md) has the figures of algorithm 5, and the tasks and methods. This entry compares them with those of algorithms 3 and 4,
and keeps the earlier figures, also of the tasks that algorithm 5 has not run.

## Algorithm 5 against algorithm 4

**Target.** On the README's tasks, exchange 4 loses at most 1 point.

**Method.** `python -m benchmarks.quality --methods fedmerge --set round_count=4` on commit 9489c91a, with the seeds of the earlier figures. Those were not run again, so
a difference also contains the changes to the SDK since then, and the rounding of another CPU, from which two training runs diverge. The peer and pooled training do not use the merge, and keep their figures.

| Task | Seeds | Exchange 1: before, algorithm 5, change | Exchange 4: before, algorithm 5, change | Largest calibration error: before, algorithm 5 |
| --- | --- | --- | --- | --- |
| `catalog` | 100 to 102 | 83.3, 83.2, -0.1 | 93.5, 93.5, 0.0 | 0.008, 0.007 |
| `catalog-60` | 100 | 74.6, 85.7, +11.1 | 94.2, 94.5, +0.3 | 0.041, 0.010 |
| `catalog-hard` | 100 to 102 | 63.5, 63.5, 0.0 | 77.5, 77.3, -0.2 | 0.047, 0.047 |
| `product-images` | 100 to 102 | 75.2, 74.4, -0.8 | 88.7, 88.5, -0.2 | 0.016, 0.025 |
| `small-images-60` | 100 | 55.4, 55.5, +0.1 | 74.1, 74.3, +0.2 | not recorded, 0.039 |
| `fine-grained-resnet` | 100, 101 | 24.7, 24.6, -0.1 | 84.9, 84.3, -0.6 | 0.045, 0.073 |

`catalog-60` has no figure of algorithm 4, so its row compares with algorithm 3 of commit 6b7307e. On `catalog`, algorithm 4 had already added 11.7 points to that commit's exchange 1.

**Result.** The target holds on all six tasks. The largest losses are 0.6 points after exchange 4 and 0.8 after exchange 1. The calibration error of `fine-grained-resnet` rose,
as it had when the [correction of the predicted features](checked-features.md#results) was added.

| Task | Seed | Algorithm 5, exchanges 1 to 4 |
| --- | --- | --- |
| `catalog` | 100 | 83.2 / 92.0 / 93.3 / 93.6 |
| `catalog` | 101 | 84.0 / 91.9 / 93.2 / 93.7 |
| `catalog` | 102 | 82.4 / 91.1 / 92.8 / 93.2 |
| `catalog-hard` | 100 | 64.9 / 74.9 / 77.0 / 78.3 |
| `catalog-hard` | 101 | 65.0 / 75.2 / 77.5 / 78.8 |
| `catalog-hard` | 102 | 60.5 / 70.9 / 73.8 / 74.9 |
| `product-images` | 100 | 72.3 / 82.4 / 85.0 / 86.7 |
| `product-images` | 101 | 77.5 / 86.9 / 89.9 / 91.1 |
| `product-images` | 102 | 73.6 / 83.4 / 86.1 / 87.8 |
| `fine-grained-resnet` | 100 | 22.6 / 60.1 / 76.0 / 83.0 |
| `fine-grained-resnet` | 101 | 26.7 / 62.5 / 77.7 / 85.6 |

The smaller benchmarks of [heads and absent classes](../../docs/reference/accuracy.md#heads-and-absent-classes) ran on the same commit. With a linear, cosine or ArcFace head, exchange 4 is within 0.7 of
[algorithm 4's](#heads-and-absent-classes) on every seed. Three absences from round 2 on cost 5.7 and 10.5 points, against 6.2 and 9.4 with algorithm 4. The 1.8 and 7.0 of
[a development version](learned-classes.md) predate the rule that limits the quarter step to a coverage below 0.4.

## 200 new random federations

**Target.** No version is 10 points below its base or the true plain mean, and none depends on unit order.

**Method.** `python -m tests.properties` does not compare a version with its base, and its plain mean omits the layers that privacy withholds. So
`python -m benchmarks.random_federations --first-seed 410000 --seeds 200` runs the same federations with both comparisons. It ran on commit 9489c91a, on seeds that had never been used.
A version depends on unit order if reordering one input changes over 5% of the predictions, as in `tests.properties`.

**Result.** The target holds for the plain mean. It is missed for the base in 2 federations, and for the unit order in 7.

| Property | Violations | Worst case |
| --- | --- | --- |
| The true plain mean | 0 of 800 versions, also without the withheld layers | 7.0 points below, in round 2 of seed 410159 |
| The base | 3 of the 778 versions that have one | 30.3 points below |
| Unit order | 8 of 800. In 35, over 1% of the predictions change, and in 143 at least one of the 2,000. | 51% of the predictions |

| Seed, round | Base, version, plain mean | Federation |
| --- | --- | --- |
| 410147, 1 | 43.2, 12.9, 9.5 | A pretrained CNN without normalisation, inputs of the scale 40 around 128, diagonal importance |
| 410093, 2 | 85.8, 74.9, 6.5 | An MLP with LayerNorm, small initial weights, inputs of the scale 0.05 |
| 410093, 3 | 74.9, 63.5, 6.5 | The same |

In all three, the plain mean of the members' models is near chance. Their causes were not investigated.

| Seed, round | Changed predictions | Initial weights |
| --- | --- | --- |
| 410034, 1 | 51%, of a version with an accuracy of 10 | Small |
| 410131, 1 | 46% | Small |
| 410097, 1 | 27% | Small |
| 410029, 3 | 23% | Large |
| 410008, 1 and 3 | 14%, 8% | Small |
| 410038, 3 | 8% | Default |
| 410079, 2 | 5.3% | Default |

All seven have a shared initial model. [Algorithm 4](#random-federations) had 15 such rounds in 800, on other seeds.

## Figures of algorithms 3 and 4

Except where a row or a section names algorithm 4 or a commit, these figures are from development versions of algorithm 3 up to commit 8392853, before fixes to the merge.
They are class-balanced percentages of the deployed model, averaged over seeds from 100 on.

*Exclusive classes* are those that one member stocks, after the last listed exchange; on `catalog-60` and `pretrained-vit` they
have few test samples. The calibration error is the largest on any seed from exchange 2 on. A dash was not measured.

| Task | Seeds | fedmerge, exchanges 1 to 4 | Peer | Pooled | Exclusive classes: fedmerge, pooled | Calibration error |
| --- | --- | --- | --- | --- | --- | --- |
| `catalog`, algorithm 4 | 3 | 83.3 / 91.7 / 93.2 / 93.5 | 31.2 / 90.6 / 92.1 / 92.7 | 94.6 | 91.8, 91.6 | 0.008 |
| `catalog-60` | 1 | 74.4 / 90.8 / 93.8 / 94.2 | 34.8 / 89.9 / 93.4 / 93.9 | 95.9 | 80.0, 65.0 | 0.042 |
| `catalog-hard`, algorithm 4 | 3 | 63.5 / 73.6 / 76.1 / 77.5 | 30.3 / 69.7 / 72.1 / 73.4 | 78.9 | 73.8, 72.5 | 0.047 |
| `catalog-hard`, 3 x the rate | 1 | 48.7 / 73.1 / 76.1 / 77.3 | 30.8 / 70.3 / 71.2 / 72.2 | 79.6 | 73.5, 73.6 | 0.028 |
| `catalog-hard-absent` | 3 | 46.3 / 65.9 / 72.6 / 74.5 | 28.3 / 63.1 / 68.4 / 70.0 | - | 69.6, - | 0.034 |
| `catalog-small` | 3 | 55.7 / 87.3 / 90.8 / 92.0 | 29.6 / 83.8 / 88.2 / 89.3 | 92.4 | 91.3, 91.0 | 0.066 |
| `catalog-small`, 3 x the rate | 1 | 51.9 / 88.3 / 91.5 / 92.7 | 29.9 / 84.9 / 85.8 / 87.4 | 92.9 | 92.3, 91.9 | 0.100 |
| `catalog-small-long` | 1 | 71.8 / 92.3 / 94.1 / 94.6 | 29.9 / 88.1 / 92.1 / 93.0 | 94.9 | 94.3, 94.3 | 0.028 |
| `product-images`, algorithm 4 | 3 | 75.2 / 84.5 / 87.1 / 88.7 | 63.3 / 81.9 / 86.1 / 88.2 | 94.5 | 88.3, 93.7 | 0.016 |
| `small-images-cnn`, algorithm 4 | 1 | 55.6 / 69.9 / 74.1 / 76.6 | 48.3 / 65.3 / 71.1 / 74.7 | 83.8 | 77.3, 82.7 | 0.028 |
| `small-images-vit`, algorithm 4 | 1 | 46.8 / 59.8 / 62.2 / 64.6 | - | - | 68.7, - | 0.049 |
| `shelf-resnet`, algorithm 4 | 2 | 43.0 / 64.2 / 74.1 / 78.7 | - | - | - | 0.079 |
| `shelf-vit`, algorithm 4 | 2 | 20.9 / 41.2 / 55.3 / 62.9 | - | - | - | 0.071 |
| `synthetic-mlp`, algorithm 4 | 2 | 73.1 / 83.3 / 86.0 / 87.8 | - | - | - | 0.025 |
| `fine-grained-resnet`, algorithm 4 | 2 | 24.7 / 60.8 / 76.2 / 84.9 | 15.4 / 33.5 / 58.9 / 74.2 | 94.8 | 80.0, 91.3 | 0.045 |
| `pretrained-vit` | 1 | 28.7 / 36.8 / 46.2 / 58.8 | 33.3 / 40.1 / 34.8 / 36.3 | 83.0 | 20.0, 52.5 | 0.290 |
| `fashion-pretrained` | 1 | 83.0 / 82.3 / 81.1 / 81.3 | 81.1 / 81.7 / 82.3 / 81.1 | 86.2 | 86.2, 88.2 | 0.051 |
| `absent-members` | 3 | 20.8 / 38.9 / 59.1 / 68.6 | - | - | 68.7, - | 0.136 |
| `late-members` | 3 | 21.2 / 41.5 / 53.9 / 69.5 | - | - | 66.5, - | 0.150 |
| `large-catalog` | 1 | 84.5 / 84.8 / 84.9 | - | - | 67.2, - | 0.084 |

| Task | Seeds | fedmerge, exchanges 4 / 8 / 12 | Peer | Pooled |
| --- | --- | --- | --- | --- |
| `catalog` | 1 | 93.6 / 94.4 / 94.6 | 92.7 / 94.0 / 94.3 | 94.8 |
| `catalog-hard` | 1 | 77.2 / 78.8 / 79.4 | 74.3 / 71.2 / 72.0 | 79.6 |
| `catalog-small` | 3 | 92.0 / 93.0 / 93.2 | 89.3 / 91.4 / 92.3 | 92.4 |
| `shelf-resnet` | 2 | 78.7 / 87.7 / 89.9 | 75.2 / 86.9 / 90.5 | - |
| `synthetic-mlp` | 3 | 86.6 / 90.5 / 91.3 | 85.6 / 92.0 / 93.1 | - |
| `fashion-cnn` | 3 | 80.4 / 81.9 / 82.5 | 79.8 / 82.3 / 83.3 | - |
| `shelf-vit` | 3 | 61.9 / 74.8 / 78.8 | 58.1 / 75.9 / 81.1 | - |

No update was rejected in these runs. An update is 1.1 to 1.5 times the size of the model, and up to 2.3 times for the four
small networks from scratch. An upload from a base three versions behind adds 40 points to its member's exclusive classes on
average, and 1.4 to the others'.

### Harder image tasks

Algorithm 4 of commit fa6622b on seed 100, with settings that were not tuned for these tasks. The last column counts the members for which version 4 beats their own model, on new
images of their own classes and camera. Both models get the member's prior, and neither is personalised.

| Task | fedmerge, exchanges 1 to 4 | Peer | Pooled | Exclusive classes: fedmerge, pooled | Members that gain |
| --- | --- | --- | --- | --- | --- |
| `product-images-cameras` | 46.4 / 58.3 / 62.9 / 65.7 | 42.9 / 54.8 / 60.0 / 64.7 | 73.2 | 51.0, 52.6 | 4 of 10 |
| `small-images-cosine` | 55.2 / 67.7 / 73.3 / 75.9 | 45.3 / 61.9 / 68.3 / 72.8 | 84.9 | 78.0, 88.0 | 10 of 10 |
| `small-images-60` | 55.4 / 67.2 / 71.2 / 74.1 | 49.9 / 63.0 / 67.9 / 71.0 | 89.2 | None | 58 of 60 |
| `small-images-long` | 55.5 / 73.4 / 77.4 / 79.0 | 47.6 / 69.7 / 75.7 / 78.7 | 85.7 | 82.7, 84.7 | - |
| `product-images-vit` | 32.1 / 32.1 / 37.5 / - | 33.5 / 29.6 / 27.0 / 29.5 | 91.1 | - | - |

### 8-bit changes

`python -m benchmarks.quantized_changes TASK [--exact]` measures what [quantised changes](../../docs/reference/formats.md#quantised-changes) cost. Over 12 exchanges of `product-images`, `catalog-small`,
`shelf-resnet` and `fashion-cnn`, no merge lost more than 0.03 point against the same round's exact merge. Exchange 12 was between 0.04 below and 0.19 above a run without
quantisation. Single exchanges differ by up to 1.7 in either direction, because two training runs diverge. No transformer has been measured.

### After the fixes to the merge

These figures are for algorithm 3 with its fixes to the solver, the classifier and the outlier stage, on commit 6b7307e,
with the same seeds and `--set round_count=4`:

| Task | Seeds | fedmerge, exchanges 1 to 4 | Calibration error |
| --- | --- | --- | --- |
| `catalog` | 3 | 71.6 / 91.6 / 92.8 / 93.4 | 0.051 |
| `catalog-60` | 1 | 74.6 / 90.8 / 93.8 / 94.2 | 0.041 |
| `fine-grained-resnet` | 2 | 25.0 / 62.2 / 78.0 / 84.6 | 0.041 |

On the same inputs, algorithms 3 and 4 give `fine-grained-resnet` the same accuracy: 23.0 in round 1 and 59.1 in round 2 of seed 100.

Three more tasks were rerun on seed 100:

| Task | Commit 8392853, exchanges 1 to 4 | Commit 07478d5 or later |
| --- | --- | --- |
| `catalog-hard-absent` | 47.9 / 67.5 / 72.7 / 75.6 | 48.7 / 68.6 / 73.1 / 75.7 |
| `catalog-small` | 59.4 / 88.4 / 91.6 / 92.8 | 60.7 / 89.1 / 91.7 / 92.9 |
| `synthetic-mlp` | 60.8 / 79.6 / 84.1 / 86.2 | 60.8 / 80.7 / 84.2 / 86.2 |

### Heads and absent classes

`python -m benchmarks.heads SCENARIO` has six members, 400 look-alike products, 128 features and algorithm 4. Figures are those of the
published versions on seeds 100, 101 and 102. *Recall* is recall at 1 of a gallery search among 80 products that nobody trained.

| `exchanges` | Exchange 4 | Largest calibration error from exchange 2 | Recall | `baselines`, seed 100: the best member's recall | Pooled accuracy; recall |
| --- | --- | --- | --- | --- | --- |
| `--head linear` | 75.0, 75.4, 76.9 | 0.060 | 32.4, 30.4, 32.2 | 24.6 | 79.3; 42.4 |
| `--head cosine` | 76.4, 76.3, 75.7 | 0.031 | 36.1, 32.6, 34.8 | 22.7 | 78.9; 42.0 |
| `--head arcface` | 73.0, 73.8, 74.0 | 0.024 | 36.3, 30.3, 34.1 | 22.4 | 75.1; 41.4 |
| `--importance diagonal` | 76.5, 78.1, 76.1 | 0.044 | 31.9, 26.9, 31.1 | 24.6 | 79.3; 42.4 |

On seeds 101 and 102, the linear head's best member has a recall of 23.3 and 25.9, and pooled training 36.3 and 42.2.
The ArcFace baselines have no [margin warm-up](../../docs/member/heads.md#margins). Through `Member` and three nodes, `cluster --head arcface --seed 100` reaches 72.6.

| Scenario | Change of the classes without samples | The other classes |
| --- | --- | --- |
| `absence`: the largest member misses three rounds | +2.8, +3.1, -0.4 | +4.7, +5.2, +4.3 |
| The same with a cosine head, seed 100 | +7.2 | +2.2 |
| `new-products`: a round trains only 20 new products | -4.6, -2.9, -2.8 | 76.6, 51.7, 78.1 |

Fewer classes than features lose more. `python -m benchmarks.class_retention --absences --seeds $(seq 100 111)` has an MLP with 24 classes, 32 features and
four members. These are the changes of one member's classes in three missed rounds:

| Samples per class | First missed round | Mean | Worst seed |
| --- | --- | --- | --- |
| 150 | 4 | +0.4 | -1.7 |
| 15 | 4 | -4.3 | -7.7 |
| 150 | 2 | -6.2 | -14.1 |
| 15 | 2 | -9.4 | -20.8 |

`python -m benchmarks.class_coverage --task trained` has an MLP with 40 classes, 64 features and four members. A round with samples of 5%, 25% or 75% of the
classes, or of two new ones, lowers the others by at most 3 points on average. With `--rounds 10 --seed 0`, a linear head loses up to 2 points, and a cosine head up to 7.

### Random federations

`python -m tests.properties --first-seed 140000 --seeds 200` trains small [federations of honest members](../../docs/internals/influence.md#honest-members) for four rounds. These seeds served no tuning. The figures are algorithm 4's.

| Outcome | Count |
| --- | --- |
| A rejected update | 0 of 3,708 |
| A weight factor of ¼ or less | 107 of 3,708 |
| A version over 10 points below the plain mean, without the layers that privacy withholds | 0 of 800 |
| Reordering one input's units changes over 5% of the predictions, so the command exits with 1 | 15 of 800 |

### Weaknesses

- **Images stay below pooled training**, by 5.8 points on `product-images`. The colour jitter of `augment_inputs` removes
  nearly all of the cameras' part, for the peer too, over which fedmerge leads by only 0.5 after exchange 4. On a smaller copy of the task,
  [about half of the rest](local-training.md#where-the-gap-is) is label skew; the other half remains with identically distributed members.
- **The [harder image tasks](#harder-image-tasks)** are 7 to 15 points below pooled training, most with 60 members. A pretrained transformer with short rounds
  is 54 points below it after exchange 3.
- **With very different cameras, a member's own model can be better** on its own images, by up to 4 points, than a version that is not [personalised](../../docs/member/personalization.md).
- **Few images per class.** The mean of a class with few images at a member gets [noise](../../docs/member/pytorch.md#class-statistics), which the
  peer's does not. That costs 13 points on `large-catalog`. On `pretrained-vit`, the peer leads in the first two exchanges.
- **Calibration on scarce data.** Members measure it on training samples, so the error is large where they memorise those.
- **The deployed model can fall**, by 2 points on `fashion-pretrained`, where training gains nothing over the refitted initial
  model. On all other tasks the largest fall is below 1.
- **A pretrained transformer's backbone is merged no better than by the plain mean.** With an exact classifier on both, the two
  differ by -1.3 to +0.7 on `pretrained-vit`.
- **Absence in the first rounds.** An absent member's exclusive classes lost at most 3 points in a round on `catalog-hard-absent`,
  but up to 18 in round 2 of `absent-members`. [Several absences](#heads-and-absent-classes) add up.
- **Small networks from scratch.** The peer is ahead after exchange 12.

### Time of a round

On a loaded AMD EPYC (Zen 5) with PyTorch 2.13, one round of fedmerge took:

| Tasks | Core-seconds |
| --- | --- |
| `catalog-60` | About 800 |
| `catalog`, `catalog-small-long`, `product-images`, `fine-grained-resnet`, `pretrained-vit` | 200 to 450 |
| `catalog-hard`, `absent-members`, `late-members` | 70 to 140 |
| `catalog-small`, `fashion-pretrained` and the small networks | 15 to 50 |

On a loaded Xeon without bfloat16, a round of algorithm 4 takes about 100 core-seconds on `small-images-cnn`, 170 on `small-images-vit`
and 570 on `product-images`. On a loaded Xeon with bfloat16, round 1 of `fine-grained-resnet` takes about 600, of which the merge takes 3. A quarter of a member's time goes to
its features on the reference inputs.
