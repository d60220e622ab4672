# A cosine head with few, well separated classes lost its accuracy, and predicted retired classes

**Found by** scenario seeds 60007 and 36718, the first to combine a cosine head with a catalog. The benchmarks of heads have
more classes than features, and classes that overlap.

## Accuracy

**Symptom.** With 16 classes, 128 features and the scale 10, six of 16 honest merges had 0 to 58%, and their inputs' mean 64 to 100%.
The refitted classifiers were as bad. Members' reports withdrew those versions, so no check failed.

**Cause.** `fit_unit_rows` turns the rows with the covariance between classes, until they reach the calibrated confidence. That
contracts a row only within the span of the means, here by a factor of several hundred. Whatever lies outside the span then dominates:

1. The covariance had only the classes with samples in the round. An absent class's row stayed 10 to 100 times longer than the others.
2. A version's rows are blended with the trained ones. In one merge, the separation fell from 36.7 to 3.8 while the turning continued.

| Option | Versions 3, 5, 7, 13, 15 and 19 of that seed, merged again | Accuracy (mean confidence) of 12 synthetic classes, 3 absent, seed 1 |
| --- | --- | --- |
| Before | 5, 2, 2, 23, 0, 44 | |
| All classes with a mean in the covariance | 93, 96, 99, 98, 99, 100 | 54 (16) |
| **Also stop when the margin of a unit row falls** | 100 each | 100 (91) |
| Never turn | 100 each | Not measured; it gives up the calibration of [look-alike products](../design/classifier-heads.md) |

`python -m benchmarks.heads absence --head cosine` hardly changes, because its margin rises with every turn. Version 7 has 78.2 and 77.3
before on seeds 100 and 101, and 78.7 and 78.1 after. The absent classes have 86.7 and 86.8 before, and 86.7 and 86.0 after.

## Retired classes

**Symptom.** A version predicted a retired class.

**Cause.** Without a bias, a retired row is the mean of the active rows, whose logit is never the largest. A cosine head normalises that mean,
which multiplies its logit by up to 10. The fit centred all rows, the retired ones too, and shortened some afterwards, so the mean had a
part along the features.

| Option | Retired predictions for 168,000 random inputs, in 56 models of 12 to 60 classes |
| --- | --- |
| Before | 270 |
| Centre the active rows after the shortening | 32 |
| **Also move their mean 0.1 against the features' relative mean** | 1; 0 if a BatchNorm centres the features |

Seed 60020 then predicted a retired class for the samples of an untrained one. They activated only a ReLU unit that no trained class
uses, which the fit had chosen as the unused axis. With retired classes, the axis now has a negative sum. In the 22 models of that seed's
versions 6 to 16, with 200 samples per class, retired predictions fell from 92 to 2.

Personalisation now also centres the active rows. No unit row can lose to the others on every input, unless it equals one of them and
halves its confidence. So a frozen cosine head, which is not fitted, can still predict a retired class.

**Tests.** tests/torch/test_cosine_head.py. The scenario's `merge_accuracy` check now fails a merge that is 20 points below its base and its inputs' mean.
