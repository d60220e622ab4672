# Splitting the classifier's task

## Problem

One task read every member's classifier weight and class statistics, so one node had to store both: it received 5.2 GB of a ViT round,
against a mean of 3.4. The task was also the merge's critical path.

## Options

| Option | Judgement |
| --- | --- |
| Each block of rows on its own node | Planned first, and rejected on paper. An update may hold any subset of the classes in any order, and matching reads columns. In both cases each task would fetch gigabytes. |
| The statistics by blocks of classes too | Whitening, shrinkage, transport and the offsets each need all classes, so matrices of 61 MB would cross the network several times. Not built. |
| **The weights on one node, the statistics on another** | 3.7 and 1.5 GB. Row tasks sum the trained changes beside the weights, and return them in bfloat16. |

Each side needs a few bytes of the other: the row tasks the stocked classes and their names, and the discriminant the first rows, to
detect a frozen layer. Chunks are fetched whole, so that would move 0.6 and 1 GB. Two relay tasks copy those bytes instead. They are
views of the graph, so they cannot change a bit. A frozen classifier in full updates still takes the Kronecker solution, and then fetches
all weights.

## Time

60 members, 20,000 classes and 768 features; single runs on a loaded Zen 5. The last column divides the time of each parallel section by
the cores that it could use, so it is a lower bound.

| The discriminant's task | Core-seconds | Seconds on 8 cores |
| --- | --- | --- |
| With constant offsets per member | 12.2 | |
| With offsets per class, in 119 sequential fits | 22.1 | 6.5 |
| Those fits on a sample and by column blocks, and without the trained rows | 10.0 | 2.4 |
| The offsets alone, before and after | | 3.4, 0.8 |
| The four row tasks together | 0.9-1.7 | 0.4 |

The fits are sequential over members, but independent between features. Each thread therefore sweeps over its own columns.

## Large catalogs

`benchmarks.merge.large_catalog` with 60,000 classes and 45 updates of 15% each. The discriminant's task took only 35 of 500 thread-seconds:

| Cost | Thread-seconds | Cause | Change |
| --- | --- | --- | --- |
| `has_dissenting_minority`, in every task | 146 | Inputs that lack class 0 have equal prefixes, so whole tensors were compared, past the relay | The first held row is compared and relayed too |
| Row sums, the plain mean and outlier distances | 140 | Each input was expanded to the whole catalog | They read only held rows |
| Matching | 100 | Classes x features² per input | With a base, a scaled sample of at most 16,384 rows |

The discriminant's passes now run in place by row blocks, and skip the zero half of the whitening matrix. In single runs at a load of 85 to 120,
the merge fell from 348 to 94 core-seconds and from 3.9 to 2.5 GB; the first run also compiled kernels. The model and its side outputs kept
their digests. With 200,000 classes and 20 updates, it takes 150 core-seconds and 6.5 GB; the earlier code was stopped after 1,500,
which included generating the inputs. The discriminant's task still holds four matrices of all classes, and `merge/memory.py` still
reserves the memory of the Kronecker solution, to which a frozen classifier falls back.

## Left

A large catalog has since been [sharded](classifier-shards.md). The task is still the longest, and it gets only its share of a node's cores. The refitted classifier and the prediction are independent
after the estimation, and the pooled residuals are independent of all of it. Without a base, the classifier is still one task that also
solves the Kronecker objective: 11 s on a cluster, at 2,048 features.
