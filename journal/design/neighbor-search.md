# Neighbours and names in a catalog of 200,000 classes

## Neighbours

Each class without samples needs its four nearest measured classes, twice per merge. With a quarter of 200,000 classes missing, that was 10¹⁰ distances each time.

| Option | Assessment |
| --- | --- |
| A library's index, such as Faiss | Its results depend on the CPU's BLAS, so a replay would differ. Not built. |
| A projection to fewer dimensions | Still quadratic. Not built. |
| **Cells around evenly sampled candidates, on the merge's own matrix product** | Chosen. The cost grows with the power 1.5. |

There are 2 √n cells. A candidate joins the 4 with the largest cosines, and a class searches its 8. These constants were not tuned. The search is exact up to 4,096 classes
without samples or 16,384 candidates, so no accuracy task changes.

50,000 classes, 150,000 candidates and 512 features, in brands of ten. One run each; the exact time is 50 times that of 1,000 classes:

| Variants' deviation, relative to the brands' | Exact, core-seconds | Cells | Recall of the four nearest |
| --- | --- | --- | --- |
| 0.4 | 125 | 6.1 | 0.98 |
| 0.8 | 122 | 6.1 | 0.69 |
| 0.4, in 64 directions | 138 | 6.2 | 0.97 |

The recall is low where the neighbours are distant. Those hardly share a class's residual, but that case's accuracy was not measured.

A whole merge of Gaussian classes, with 60,000 classes, 64 features and a quarter missing, took 10.6, 11.1 and 12.4 core-seconds before, and 4.2, 3.8 and 3.9 after, alternately.
The missing classes had an accuracy of 98.00 and 98.01, and three threads gave the same bits as one.

## Names

Each task process decoded every input's names, and then normalised every catalog name that the input lacks. Inputs with equal names now share a result, and
the normalisation only runs if a name is not in the catalog. Core-seconds per process for 20 inputs and 200,000 names, in three alternating runs:

| Each input holds | Before | After |
| --- | --- | --- |
| The whole catalog | 7.8, 8.5, 9.1 | 0.5, 0.4, 0.4 |
| Its own 15% | 3.9, 3.5, 3.8 | 1.2, 1.3, 1.1 |

## Left

The discriminant was [one task](classifier-tasks.md), and has since been [sharded](classifier-shards.md). The [bound on classes without samples](plain-mean-bound.md) adds up to 6,144 simulated samples times all classes.
