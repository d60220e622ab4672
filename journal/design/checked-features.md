# Checking the predicted features

**Problem.** When members unfreeze a pretrained transformer, the features of their mean weights are far from the mean of their features.
The predicted classifier then [fails](../bugs/unchecked-merged-features.md). [reference-inputs.md](../../docs/internals/reference-inputs.md#checking-the-prediction) has the chosen rules.

Figures are accuracies in percent. The thresholds were chosen on seeds below 100, and on the first round of `dinov2` seed 100.

## Corrections

A plain discriminant on saved rounds, in torch, with 10 classes and 4 per member. e is the error on the reference inputs.

| Full step | 6 blocks of DINOv2, patterns, three seeds | 4 blocks, Fashion-MNIST | ResNet-18, two sizes |
| --- | --- | --- | --- |
| The base | 58, 48, 52 | 85 | 85, 85 |
| Exact class means | 98, 98, 98 | 82 | not measured, 82 |
| The prediction | 28, 48, 59 | 74 | 75, 82 |
| **Plus mean(e), and 2 mean(e eᵀ) in the covariance**, 512 samples | 80, 80, 67 | 76 | 76, 81 |
| 256 samples (chosen) | 78, 79, 67 | 76 | 76, 80 |
| e against the feature maps, which needs no features of the members | 65, 41, 52 | 75 | not measured, 79 |
| Also a regression of e on the base's features | 79, 81, 69 | 76 | not measured, 81 |
| Also the members' moves in the covariance | 77, 79, 66 | 76 | 76, 81 |
| The true common shift, which no node knows | 82, 86, 71 | 77 | 76, 80 |

With all 12 blocks, the correction gives 24 and the true shift 40. So that case needs a shorter step.

## The step

| Corrected accuracy | Step 1 | 1/4 | 1/16 | 1/64 |
| --- | --- | --- | --- | --- |
| 6 blocks, base 48 | 79 | 22 | 44 | 50 |
| 12 blocks, base 85 | 24 | 16 | 47 | 81 |

Intermediate steps are the worst: the features have made most of their move, and no feature map describes them. So the search takes the full step or
one that hardly moves the features. Halving with a limit of 0.1 times the variance within classes lost 7 points on one seed, and 0.03 lost 4; the limit is 0.02.

| Trigger | Outcome |
| --- | --- |
| The predicted separation of neighbouring classes, over the base's | Wrong guess. It is 0.5 to 0.7 on scarce data whatever happens, also in a round of `fine-grained-resnet` that gains 40 points. It held a ResNet at 83.9 for three rounds, which with full steps had 79.5, 80.9, 84.5 and 84.7. It now only exempts a round. |
| The error over the predicted variance, above 8 | It separates 12 blocks (17 to 41) from 6 (2 to 5), but misses a fall from 97 to 77 at 0.6. |
| **That error, with a limit that falls with the base's accuracy** | Chosen. Ordinary rounds had 0.06 to 0.19. |
| The variance of the discriminant's covariance as the denominator | It holds the spread of the members' centres, so 12 blocks had 0.3. |

The trial uses the plain mean, so that the step is known before any layer is solved, and J stays a function of the inputs. On transformers its error is within
10% of the candidate's at the full step. With BatchNorm, the candidate's is up to 7 times larger; the correction uses the candidate's.

## Results

Versions 1 to 5 of `python -m benchmarks.unfreezing`, where version 1 has a frozen backbone.

| Workload | Seed | Accuracy | Steps |
| --- | --- | --- | --- |
| `dinov2`, all 12 blocks | 100 | 82.5, 78.5, 81.7, 80.1; version 5 was not run | 1/32, 1/64, 1/64 |
| `resnet` | 0 | 83.6, 79.5, 80.9, 84.5, 84.7 | 1, forced |
| `resnet`, cosine head | 100 | 79.3, 81.5, 84.6, 86.4, 86.7 | 1 |
| `weak-patterns` | 1 | 62.5, 71.8, 84.7, 81.4, 86.6 | 1 |
| `weak-patterns` | 100 | 57.9, 61.3, 74.1 | 1 |
| `patterns` | 0 | 97.3, 97.1, 98.8 | 1/16 |

Only the runs of `resnet` and `weak-patterns` on seed 100 had the final limits. Three untuned seeds and ArcFace heads are not measured.

| The same updates, seed 0 | Algorithm 4 | Algorithm 5 |
| --- | --- | --- |
| `fine-grained-resnet`, versions 1 to 4 | 24.0, 63.8, 81.0, 86.3 | 25.1, 64.7, 81.0, 86.4 |
| Its calibration error | 0.065, 0.035, 0.033, 0.040 | 0.090, 0.078, 0.064, 0.066 |
| `shelf-resnet` | 53.2, 74.1, 80.6, 84.6 | The same |
| `pretrained-vit`, versions 1 and 2 | 14.7, 28.2 | The same |

The weight 0.5 instead of 2 on mean(e eᵀ) at least halved the rise of the calibration error, but cost that task and the transformers 0.4 to 1.4 points.

## Cost

Unless the reference scores 0.5, nodes read the backbone's inputs once more, and run two passes of 256 samples; each halving adds one. That is 1 to 2 CPU seconds on
`fine-grained-resnet`. A merge of the whole DINOv2 with six halvings takes 29. For a ViT-B, the measured 0.4 s per sample predict 100 CPU seconds per pass.

## Still open

- After a shortened step, the backbone learns slowly. No run of the whole DINOv2 on Fashion-MNIST has improved on its base; with the full step, its backbone itself got worse.
- A reference file can lower that round's accuracy. On `dinov2`, seed 0, 2,048 of the members' kind of images scored 0.99, so nothing was checked, and the full step gave 79.6 after a base of 82.8.
  The same updates without the file got the step 1/64, and 83.0. Whether full steps win in later rounds was not measured.
- A ResNet with 384 images per member passes the check and falls from 83.4 to 74.2, so reviews may withdraw that version. Its error comes from the members' maps of classes that they do not stock.
