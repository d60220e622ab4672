# The longest tasks of a later round

## Problem

With 60 ViT-B members and 20,000 changing classes, `classifier/importance` took 17 to 48 s on a cluster from the third round on, and `classifier/pooled` 21 s.
Earlier profiles had missed that, for two reasons. They used a first round, and a local merge reads memory maps at no cost, where a node copies and verifies each read.

`benchmarks.merge.catalog_rounds` merges two rounds, and then runs each task of the third with verified reads. The figures are for a ViT-B of two blocks, on an
oversubscribed machine with about 60 GFLOP/s per thread. All changes kept the digests of the model and of its side outputs, at 200, 20,000 and 200,000 classes.

## Result

CPU seconds are the medians of three alternating runs with 8 threads. Wall time could not be measured at a load of 130 to 200 on 32 cores. The last columns instead come from
one run on one thread that divides each parallel section by its items' rounds on 8 cores. They ignore the GIL, unequal items and the network, so they are lower bounds.

| Task | CPU, before | After | Read, MB | After | On 8 cores, s | After |
| --- | --- | --- | --- | --- | --- | --- |
| The classifier's separation test | 5.2 | 3.0 | 5,184 | 1,451 | 0.84 | 0.67 |
| Its outlier distances | 10.7 | 3.4 | 8,492 | 1,022 | 1.15 | 0.34 |
| `outliers/classes` | 0.85 | 1.35 | 646 | 646 | 0.94 | 0.20 |
| One of four `rows` | 1.8 | 0.5 | 1,727 | 260 | 1.20 | 0.23 |
| One of four `mean` | 3.6 | 2.0 | 2,001 | 291 | 1.64 | 0.41 |
| `importance` | 0.9 | Under 0.25 | 734 | | 0.85 | |
| `pooled` | 8.9 | 8.9 | 2,149 | 1,600 | 2.41 | 1.22 |
| The discriminant | 19.2 | 12.6 | 818 | 82 | 3.56 | 2.40 |
| A layer of 768 x 3,072 | 7.4 | 7.4 | 747 | 642 | 1.76 | 1.60 |
| All tasks; the critical path | 118, 121, 118 | 89, 90, 88 | | | 8.4 | 5.0 |

A cluster starts `pooled` speculatively, so its path is that task and the discriminant: 3.6 s instead of 6.0, and without the fetch of 1 GB.

## Each change

These are single runs, at different loads.

| Cause | Change | Gain |
| --- | --- | --- |
| [Retired first rows](../bugs/retired-rows-defeat-the-relay.md) made all inputs look equal | Compare an active row | About 1 CPU s in each of 12 tasks. The four beside the statistics read no input's weights. |
| A base above 32 MiB was read again for each input, through a gather if the catalog had grown | A task caches 64 MiB of rows. The catalog reads ranges, and only held rows. The distances take the inputs per block. | Distances 13.5 to 4.2 CPU s, separation test 5.7 to 4.0 |
| The decoder passed twice over its output | One pass | 0.65 to 0.41 ns per element in the cache, and nothing outside |
| One absent class made anchoring compute 2,048 x 20,000 logits seven times | A sample's search ends once its result is known, and the blocks stay in float32 | 10.9 to 4.2 CPU s |
| Loops over the inputs' statistics, and seven inverses, used one core | Bounded batches on all cores | On 8 cores: `outliers/classes` 0.94 to 0.20 s, the inverses 0.43 to 0.15. Threads add CPU time. |
| With over 1,024 retired classes, the biases' prefixes were equal too, and each comparison copied the whole bias | Compare an active part, and cache it | 0.8 CPU s in each of 43 tasks at 200,000 classes |
| `count_changes` gathered the base's rows for each input | One read per block | A `mean` part with own rows reads 359 MB instead of 778 |
| A symmetric product of size 768 had three unequal bands | Six | Not measured alone |

Four searches remain complete, for the accuracies of both heads in both feature spaces: a recognised sample must be compared with every class.

## Other sizes

| Case | Before | After |
| --- | --- | --- |
| 200,000 x 768, 12 inputs with own rows, round 3: CPU s of `benchmarks.merge.large_catalog --threads 1` | 201 | 145 |
| Its largest task, MB; the process, GB | 508; 4.0 | 508; 4.1 |
| 20 layers of width 64, 60 inputs: CPU s | 2.8, 2.6, 2.5 | 2.4, 2.6, 2.8 |
| 8 quantised layers of width 200 | 3.2, 3.0, 3.1 | 3.2, 3.2, 3.1 |

Those peaks are of local merges, whose cached rows are views. On a node, a task holds up to 64 MiB of them, where it held 32.

## Not adopted

| Option | Judgement |
| --- | --- |
| Kernels that decode 8-bit changes in the cache, without a float32 copy | Built: `experiments/task-tail/undecoded_reads.patch`. In three simultaneous pairs, layers took 3 to 12% less CPU time, and `mean` parts 18 to 24%, with the same bits. Neither is on the critical path, and every view needs a second method that must agree with its first. |
| Cholesky solves instead of a large layer's inverses | Reasoned: 43 instead of 62 GFLOP each, about 4% of a block. Algorithm 4 would need the present code beside it. |
| Keeping a layer's verified codes between its four passes | Reasoned: at most 0.4 of 7 CPU s, for 146 MB more per task |
| The discriminant on several nodes | Reasoned: it computes 2.4 s, and one matrix of all classes takes 0.4 s on a link |

## Left

- A block's six layers take about 20 CPU s on one node, half of it in matrix products. No other phase has more than 15%.
- Members that hold the whole catalog but leave their unstocked rows exactly unchanged would defeat the relay as retired rows did. That follows from the code, and was not measured.
- In the case with 200,000 classes, an input was matched. `align/distances` then read the whole base for each input on one core: 8 GB in 4.6 s.
