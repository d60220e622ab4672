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

## Seeds 100 to 102, before the next section

`python -m benchmarks.heads absence` and `new-products`. The cosine head had the [largest k = 4](classifier-heads.md).

| Scenario | Change of the classes without samples | Classes with samples |
| --- | --- | --- |
| Three absences, linear head | -2.7, -0.2, -5.3 | +6.1, +5.5, +5.2 |
| Three absences, cosine head | +5.2, +5.5, -1.0 | -1.5, +0.8, +0.4 |
| A round of only 20 new products, linear head | -3.4, -3.0, -3.2 | 64.4, 54.1, 81.0 |

## Several rounds without samples

With few classes, three absences cost far more than one. The task of `tests/properties/test_absent_members.py` has 24 classes and 32
features. Accuracy of the absent / the other classes before and after three absences, as the mean of seeds 0 to 3 (0 to 5 with †):

| Option | 15 samples per class, absent from round 2 | From round 4 | 150 samples, from round 4 |
| --- | --- | --- | --- |
| Before the absence | 54 / 59 | 64 / 64 | 80 / 80 |
| The largest of the inherited and the new error | 25 / 70 | 51 / 67 | 69 / 84 |
| A discriminant of all members' samples on that backbone † | 57 / 66 | 64 / 66 | 78 / 84 |
| Retaining the last version's predicted means † | 25 / 70 | | 73 / 83 |
| Mapping absent classes by a regression on the reference inputs alone † | 23 / 70 | | 70 / 84 |
| That, corrected by the 20 reference inputs nearest to the class † | 20 / 70 | | 71 / 84 |
| No restoration of the norm | 29 / 69 | 53 / 66 | 69 / 84 |
| Twice the uncertainty bias | 25 / 69 | 53 / 66 | 71 / 84 |
| The sum of the inherited and the new error | 33 / 67 | 56 / 66 | 72 / 84 |
| The inherited error plus twice the new one | 36 / 65 | 62 / 63 | 75 / 82 |
| **The sum, plus 2 times the unexplained variance** | 31 / 68 | 57 / 66 | 74 / 83 |
| Plus 4 times; not run against the accuracy tests | 33 / 67 | 60 / 64 | 76 / 82 |

So retained statistics, the first guess, gain at most 2 points over the † baseline of 26 and 71: the base's rows already hold the means. The error arises when a
mean is carried into the next backbone, which separates the trained classes further and the absent ones not. Nothing is retained, so
the manifest and `member erase` are unchanged.

With 400 products and 128 features, the doubled error protects too much. Seeds 0 and 1 of `benchmarks.heads absence`:

| Errors | Before | After three absences |
| --- | --- | --- |
| The larger | 76.9 / 75.5; 75.2 / 76.0 | 76.0 / 81.0; 72.7 / 81.5 |
| **Their sum** | | 81.6 / 79.9; 74.9 / 80.4 |
| With twice the new one | | 89.2 / 76.3; 78.3 / 77.4 |

The sum costs 0.3 points of balanced accuracy there. The further error follows the variance that the feature maps leave unexplained,
and only applies with fewer than twice as many measured classes as features. The sum stops at three rounds' worth: in a simulated variant
whose retained errors grew without a limit, the other classes fell from 93 to 50 in 24 rounds.

A second cause appeared in that simulation, with 60 classes, 100 features and exact feature maps. After 24 rounds, the absent classes had
fallen from 92 to 34. A version's covariance is damped twice, and the next merge decoded its rows with one damping. With two, they keep 74.

## Absence from round 2 on

A later attempt on the same task, seeds 0 to 5. Accuracy of the absent / the other classes after three absences:

| Option | 15 samples, from round 2 | 150 samples, from round 2 | 15 samples, from round 4 |
| --- | --- | --- | --- |
| Before the absence | 53 / 56 | 67 / 65 | 66 / 68 |
| **Unchanged** | 35 / 66 | 54 / 78 | 62 / 67 |
| `absence_error_weight` 4 | 37 / 65 | 56 / 77 | 64 / 66 |
| No trained part in an absent class's row | 27 / 66 | 47 / 78 | 53 / 67 |
| Twice that part | 34 / 66 | 49 / 78 | 59 / 68 |
| The norm is restored only up to the measured classes' | 39 / 65 | 55 / 78 | 62 / 67 |
| That, a ridge of 2, six rounds of errors, and twice the limit of the bias | 45 / 65 | 58 / 77 | 63 / 68 |
| The same with the step ¼ instead of ½ | 49 / 64 | 63 / 76 | 62 / 69 |

An absent mean lengthens in every round: with 15 samples its squared norm reaches 44, against a true 21, because the regression follows the measured classes' growth.
The sixth option is `experiments/absent_classes/longer_protection.patch`. On seeds 10 to 21 it gained only 5 and 1 points in the first two columns. It cost
new products 3 points on `benchmarks.heads`, and failed two tests with rotating features, which need the low ridge.

## Where the loss arises

I stored four versions of that task and carried the absent means from version 1 to version 4 in a prototype, with exact means for the other classes.
Accuracy of the absent classes without any bias, seeds 0 to 7:

| The absent means | 15 samples | 150 samples |
| --- | --- | --- |
| Measured in version 4 | 59 | 68 |
| Measured in version 1, and carried by three regressions on Gaussian inputs | 58 | 63 |
| The same, weighting those inputs by the class's probability | 58 | 64 |
| Decoded from version 1's rows, and carried so | 49 | 53 |
| Decoded from version 4's rows | 22 | 33 |

So, against the previous section's guess, carrying a mean loses little. Version 1's prediction loses 10 points, and decoding and encoding the rows in each round over 20, which the bias partly hides.
In the product, on seeds 0 to 5, absent / other classes after three absences:

| Option | 15 samples | 150 samples |
| --- | --- | --- |
| Before the absence | 56 / 56 | 66 / 65 |
| Unchanged | 42 / 65 | 54 / 78 |
| A ridge chosen by its leave-one-out error | 46 / 65 | 54 / 79 |
| A measured class moves halfway to its holders' own regressions, which gives the next decoding better targets | 49 / 64 | 56 / 78 |
| All the way | 49 / 64 | 55 / 78 |
| The ridge, all the way, and no norm above the measured classes' | 52 / 63 | 54 / 79 |
| **That with halfway, and [the single bound](plain-mean-bound.md#a-second-pass)** | 53 / 63 | 59 / 78 |

The holders' regressions cost `catalog-small` 4.3 points in round 1, and 0.7 at half the weight, because they carry each member's cameras. So they apply only up to 128 classes. There, half the weight
changed round 1 by -0.5 and +0.1 on `shelf-resnet`, -0.6 and 0.0 on `shelf-vit`, and +0.8 on `synthetic-mlp`.

The tuning seeds were too favourable: on seeds 100 to 111, the losses fell from 17.7 to 9.4 and from 10.3 to 6.2. What remains is a trade, on seeds 20 to 31:

| Option | 15 samples | 150 samples |
| --- | --- | --- |
| Before the absence | 53.2 / 53.1 | 65.4 / 65.1 |
| **As above** | 44.4 / 62.1 | 56.7 / 77.8 |
| Six rounds of errors, and twice the limit of the bias | 46.4 / 61.1 | 56.8 / 77.6 |
| That without the bound | 51.0 / 58.2 | 65.0 / 71.8 |
| The step ¼ instead of ½ | 46.6 / 61.9 | 62.1 / 76.1 |

The third option meets the target of 5 points, but costs the balanced accuracy 1.3 and 2.4, and the bound against the plain mean. The fourth is free here. It would slow every federation
with seasonal classes, which I did not measure.

## Open

- A member that is absent from round 2 on still loses 6 to 9 points in three rounds. Retaining its class statistics of round 1, and
  regressing from that round's features, is untried in the product.
- With fewer classes than features, a class still decays over tens of rounds.
- The smaller step's cost over many rounds, as with a long off-season, has not been measured.
