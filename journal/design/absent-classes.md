# Classes that a round does not train

## Problem

In a round of four new classes, an MLP's 36 other classes fell from 82 to 35 and 44 (two seeds). The refitted classifier, on
the unchanged backbone, kept 76 and 82. So most of the loss comes from moving the backbone.

## Options

Retaining each class's statistics and the last round's factors kept 77.9 of 81.6 in a throwaway prototype. It needs stored state
per member, manifest entries and erasure, and was not built. A smaller step retains nothing but the base model.

Accuracy of the classes without / with samples, after one round:

| Case | Base | Step 1 | ½ | ⅛ |
| --- | --- | --- | --- | --- |
| 4 new classes of 40, seed 0 | 81.8 / 0 | 35.2 / 93.1 | 64.9 / 91.7 | 75.6 / 81.6 |
| Seed 1 | 82.5 / 0 | 43.7 / 76.6 | 72.5 / 76.6 | 81.5 / 63.2 |
| One of four members absent, 15 samples per class, seed 0 | 47.0 / 46.9 | 31.1 / 60.9 | 38.0 / 67.1 | 41.8 / 64.8 |
| Seed 1 | 49.5 / 44.2 | 20.0 / 55.2 | 26.1 / 62.2 | 29.1 / 64.2 |
| One of six members absent, 400 products | 75.2 / 71.5 | 77.3 / 76.1 | 79.7 / 77.4 | 80.0 / 76.5 |

The step now follows the described fraction of the learned classes. From 80% on it is 1, so such a round's model is unchanged.

The uncertainty bias harmed a round that trained 20 of 400 known products: they fell from 71.4 to 44.0, and reached 83.2
without it, while the others had 72.8 and 71.0. Below a coverage of ½ the bias now falls with the square root of the coverage.
That form was chosen between those two measurements, and has not been measured by itself.

A cosine head has no bias, and an absent member's products lost 15.0 points in three rounds (seed 0). They now get a larger
cosine with their mean.

## Seeds 100 to 102

`python -m benchmarks.heads absence` and `new-products`. The cosine head had the [largest k = 4](classifier-heads.md).

| Scenario | Change of the classes without samples | Classes with samples |
| --- | --- | --- |
| Three absences, linear head | -2.7, -0.2, -5.3 | +6.1, +5.5, +5.2 |
| Three absences, cosine head | +5.2, +5.5, -1.0 | -1.5, +0.8, +0.4 |
| A round of only 20 new products, linear head | -3.4, -3.0, -3.2 | 64.4, 54.1, 81.0 |

## Open

- With 15 samples per class, an absent member's classes still lose 7.6 points in their test.
- The cosine head's protection is probably too strong: the trained classes gained 4.2 points without it (seed 0).
- The smaller step's cost over many rounds, as with a long off-season, has not been measured.
