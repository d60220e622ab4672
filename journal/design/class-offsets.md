# Offsets per class, calibration, and classes without samples

**Problem.** The classifier of [discriminant.md](discriminant.md) had calibration errors up to 0.16. On images, classes
with one holder trailed pooled training by 11 to 17 points. One member lost 18 points in two early absences. It had 21
parameters.

**Method.** Each round's updates and test features were stored, and ideas were scored on single merges, first in a PyTorch
copy of the classifier and then in the product. Tuning used seeds 0 to 5. A pair of figures is the new version and the
refitted base. `experiments/discriminant/rejected.py` restates the main rejected estimators.

## The offset depends on the class

I began with calibration, by simulating the fitted Gaussians. The simulation predicted 94% for a refitted classifier that
scored 57%. It matched the members' accuracy on the base, so the covariance was right and the means were wrong: a class's mean
also encodes the lighting of its holders, and the discriminant used that to separate look-alike classes.

| Prototype | `catalog-hard` 2 | `product-images` 1 | `absent-members` 3 |
| --- | --- | --- | --- |
| One offset per member | 67.4, 67.5 | 56.4, 45.1 | 59.0, 52.7 |
| An independent error of variance 0.1 per member and class | 64.3, 62.4 | 57.3, 50.0 | |
| An offset that is linear in the class mean | 68.7, 69.0 | 59.2, 58.4 | 59.0, 52.8 |
| That, on 16 principal components | 68.0, 68.3 | 58.8, 56.6 | 59.2, 52.7 |
| A kernel with 128 landmarks (adopted) | 69.0, 69.5 | 59.1, 57.3 | 59.1, 52.6 |

The linear model costs D² per class and member, and the kernel 128 D. Two Gauss-Seidel passes were within 0.2 of eight; three
Jacobi passes lost up to 1.5. Fitting on 500 of 1,000 classes lost 0.7.

`absent-members` shares too few classes for any of this. There, class means from test images of all members' lightings score 82.8
in round 5 (ten-fold cross-validation), against the product's 71.5. Adding the scatter of the members' centroids, of the fitted
offsets or of neighbours with different holders to the covariance gained nothing, and a pseudo-count that lets unshared
classes inform the offsets at most 0.8 on the new version. On `product-images`, exclusive classes now equal the others (82.4
against 82.1 in round 4), so their remaining gap to pooled training is common to all classes.

## What each rule earns

| Without | `catalog-small` 2 | `catalog-hard` 4 | `product-images` 2 | 4 | `fine-grained-resnet` 2 | `large-catalog` 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 83.7, 80.5 | 73.3, 74.9 | 76.5, 72.0 | 82.1, 80.8 | 64.4, 48.4 | 85.7, 86.9 |
| Offsets | 83.2, 79.1 | 71.8, 70.8 | 71.5, 63.2 | 79.6, 73.9 | 63.1, 46.4 | 85.8, 87.3 |
| The scatter's weight of 4 | 83.8, 80.7 | 73.3, 74.7 | 74.1, 69.1 | 81.1, 78.3 | 64.5, 48.0 | 85.8, 87.5 |
| Class residuals | 82.9 | 73.2 | 75.6 | 81.9 | 61.2 | 85.7 |
| Residual variance | 79.1 | 73.1 | 74.4 | 81.6 | 59.6 | 85.7 |
| Uncertainty bias | 83.7, 80.5 | 73.2, 74.7 | 76.2, 72.1 | 82.0, 80.9 | 63.7, 48.8 | 79.3, 80.7 |
| Covariance damping | 83.7, 78.9 | 73.2, 74.5 | 76.5, 71.7 | 82.1, 79.9 | 64.4, 48.0 | 85.7, 87.3 |

Trained rows earn at most 0.7 on a main task, and cost the refitted classifier 0.3, which therefore has none. They stay in the
new version, without a constant, for `synthetic-mlp`: round 8 has 88.5, 89.1 and 89.7 with 0, 0.5 and 1 times ρ². Shrinking a mean
toward its neighbours gained 0.4 on `catalog-hard` and lost 1.4 on `large-catalog`.

Fourteen parameters remain. Removed: the trained rows' weight and limit, the factor of the lengthening, two factors of the
calibration, the floor of the training scale (never reached), the threshold of the feature change and one sample size. The
smallest variance is now a constant derived from bfloat16. The scatter's weight and the number of neighbours are new.

## Classes without samples

Accuracy on absent members' exclusive classes in the prototype, for the new version:

| | `catalog-hard-absent` 2 | 3 | `absent-members` 2 |
| --- | --- | --- | --- |
| The version before | 26 | 50 | 28 |
| Linear transport | 35 | 48 | 33 |
| With kernel features | 39 | 50 | 37 |
| With the residual of the nearest class | 41 | 47 | 32 |
| Of the four nearest (adopted) | 49 | 52 | 38 |
| Kriging on the 16 nearest | 51 | 51 | 38 |

**The second absence.** One member went from 45 to 66 to 37. The features moved less in the second round, so the regression's
error and the bias fell, although the first round's error remained. The merge has no state, but the base's bias is one: its
boundary toward a neighbour lies beyond their midpoint. Keeping that position gives 45, 56, 52.

**Two wrong steps.** I removed the lengthening of transported means, which earned no accuracy. But it cancelled the rise of their
biases, and without it the three biases that rose most named 0.88 of an absent member's 3 exclusive classes, in 16 absences
among 88 classes. With the measured deficit of the norm they name 0.19, and chance 0.10. It costs up to 6 points on those classes in round 2, and more
over long absences with fewer classes than features: on Gaussians that rotate in every round, 60 classes in 100 dimensions
keep 89, 75 and 11 of 92 after 4, 12 and 32 rounds, against 90, 84 and 45. With 200 classes in 32 dimensions, 88 of 94 remain after 32.
I also searched neighbours among the measured means, which selects new classes with huge residuals: 19 instead of 50 for one member.

## Classes with one holder

On an MLP with 12 classes, such a class fell from 98 to 63 in version 2 (six seeds). Weighting the members' maps by their
second moments repairs most of that, but cost 15 points on `fashion-pretrained` and 2 on `late-members`, where the maps
are overfitted, and changed nothing with 1,000 classes. Times φ², and with the squared move as a bias, version 2 has 85. Weights from
a kernel lost up to 24 points on `fashion-pretrained`, and the holders' whole difference as a bias 14 on `catalog-small`.

The deployment rule also chose such a version over a refitted base that was 2 points better, because the median ignores the
holder. Now the mean decides if the median is within 2%. That changed six of the stored decisions, all on this MLP.

## Calibration

The calibrated multiple of the Gaussian log likelihood is about 0.8 on `catalog-hard`, 0.35 on `large-catalog` and 0.1 on
`absent-members`, and an error of 0.05 allows about 15% around it. Three faults were plain:

- The refitted classifier did not get the growth with its separation (0.11 in round 2).
- Pairs with an undescribed class dominated the root mean square deviation (0.11 with absences). It is now a median.
- A base without training errors is never overconfident, so its logits grew eightfold until training failed. Members now count one
  more error.

I then fitted the ratio of the true to the members' deviation on about 100 classifiers, with 18 formulas and with regressions on
32 measured quantities. Every good fit reached a mean error of 0.030 to 0.035, so the one with one constant is adopted. None repairs
the tasks with 450 images per member, where the base scores 74 on the training samples and 45 on the test set.

**A second fit, with measured means.** On versions 2 to 4 of six tasks and seeds 0 to 2, the rule has a mean error of 0.030, and 10 of 54 versions
exceed 0.05, by up to 0.04. Five log-linear models of d, φ and both separations lowered that count to between 3 and 8. On a task that was left out of
the fit they had 10 to 27, so none was adopted. The signs differ by task and round, so the merge lacks a measurement rather than a constant.

**A third look** found no rule either. On `shelf-resnet`, the calibrated deviation stays at 1.4 to 1.6 while the Gaussian separation triples, so version 2 is 0.09 overconfident. On `shelf-vit`,
with the same φ and a similar ρ, it grows by up to 38%. The members' measurement of the base was within 7% of the truth in `shelf-resnet`'s round 2, so held-out samples would not help there.

**`fine-grained-resnet` does not separate algorithms 3 and 4.** Whole runs had differed by 1.4 and 1.8 points. On the same inputs of seed 100, both give 23.0 in round 1 and 59.1 in round 2, and
backbones within 0.1 with an exact classifier. Neither do 8 or 200 solver steps change round 1. The difference lies in the members' training or in the runs' noise.

## Next

- **A regression that I found after the bits were fixed.** The scatter's weight also multiplies the noise of means with few samples,
  which inflates S. On `large-catalog`, the first refitted classifier has 84.1 against 86.0 with a weight of 1; the table's round 3
  understates this. Only the scatter beyond that noise should get the weight.
- On seeds 100 to 102, the small MLP's one-holder classes still fall from 96 to 71 in version 2 (`python -m benchmarks.class_retention`).
- Measure the overconfidence on `validation_loader`. The benchmark needs validation sets in each member's own lighting first.
- The logit of an absent member's class at the mean feature still rises while features move fast. That is the protection itself.
- Late in a catalog run, the new version is 2 points below the refitted base. No scaling of the map or of its residuals helped.
- Accuracy was tuned at 32 to 512 features.
