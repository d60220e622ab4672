# Class means measured on reference inputs

**Problem.** From independent starts, version 1 was below most members, although its backbone was good: with an exact discriminant,
a ResNet scored 53.6 instead of 18.8. The merge predicted the class means from the members' own features.

Figures are balanced accuracies on tuning seeds, from a NumPy version of the classifier on saved rounds.

## Running the model on nodes

| Option | Outcome |
| --- | --- |
| ONNX Runtime | Not built or measured. Its kernels follow the CPU, so each seal would have to store its features. |
| `torch.export` | Not built. It imports the compiler in every `derive_spec`. |
| A recording of ATen calls, lowered to array operators on the merge's kernels | Chosen. One core takes 0.95 s per ViT-B image (torch 0.48) and 0.23 s for a ResNet-50 (0.21). The graphs have 34 and 55 KB, or 7 and 10 compressed. The logits differ from torch's by at most 2.1e-6 of the largest. |

A fixed batch size avoids symbolic shapes. Nodes run small backbones for every member, which works with any SDK. Members run large ones.

`exp` and `erf` were many NumPy passes over cached blocks. One kernel each has the same bits on 42 million tested values. In three alternating runs, `erf` took
8.3 to 11.6 ns per element before and 1.2 to 1.5 after, and `exp` 4.2 to 4.6 and 0.7 to 0.8. Their share of a ViT-B pass fell from 18% to 3%. Whole passes on that loaded
machine were too noisy to show it: 0.43, 0.50 and 0.45 s per image before, and 0.41, 0.36 and 0.54 after. The matrix products are 77% of the rest.

So an accepted reference costs a ViT-B round about 2,048 x 0.4 = 800 CPU seconds, or 25 s on 32 cores. Only fewer samples or integer products can lower that much.
A rejected one costs the merge nothing: 2.6 s against 2.7 on `fine-grained-resnet`, whose members spend 11 of their 43 s on the unused features.

## Independent starts

| Version 1, mean of seeds 0 to 2 | ResNet | ViT |
| --- | --- | --- |
| Predicted means | 14.0 | 8.2 |
| Regression on 4,096 synthetic pictures | 34.2 | 18.1 |
| 1,024 pictures | 30.7 | 18.0 |
| The members' own images, which no operator has | 42.3 | 21.7 |
| Samples weighted by their distance from the member's features | 33.8 | 18.5 |
| 256 further random nonlinear features | 31.8 | 18.7 |
| **Ridge and covariance damping of 0.005** | 32.8 | 19.2 |

The last row was chosen after the ViT had beaten only 14 of 20 members on reporting seed 102, so that seed is not independent of it.
On an MLP, noise with the first layer's pooled covariance gave 70.3, white noise 64.5, and predicted means 43.3.

## With a base

| Round, one seed | Score | Predicted | Synthetic inputs | Members' images |
| --- | --- | --- | --- | --- |
| `catalog-hard`, 1 | 0.76 | 49.1 | 62.8 | 61.9 |
| `shelf-resnet`, 1 | 0.16 | 42.3 | 54.5 | 57.3 |
| `product-images`, 1 (seed 100) | 0.42 | 72.3 | 73.0 | 74.4 |
| `pretrained-vit`, 1 | 0.16 | 8.3 | 20.6 | |
| Pretrained ResNet-18, 1 | -0.25 | 27.7 | 19.8 | 33.2 |
| Pretrained ResNet-18, 2 | -0.37 | 50.0 | 47.1 | 55.8 |

The threshold 0.05 separates these. Against the variance between classes alone, the last row scored 0.18, so the score also compares with no change.
A ridge toward the predicted map or the identity was no better than one toward 0: 72.7, 71.9 and 73.3 on `catalog-small`.

## Calibration

| Calibration error of version 2 | `catalog-small` | `shelf-resnet` | `benchmarks.heads` |
| --- | --- | --- | --- |
| The rule for predicted means | 0.066 | 0.030 | |
| The deviation grows by 0.8 times the separation's gain | 0.017 | 0.082 | |
| By 0.85 times, only on rich data | | | 0.115 |
| Also only as far as the base's Gaussian scale was right (chosen) | 0.023 | | 0.012 |

## Coverage of the export

Of over 50 configurations of torchvision, timm and transformers with random weights, only torchvision's Swin V2 had a head and no backbone: it zeroes a slice of
its bias. The recorder now keeps one value per storage, and writes an assignment back through the view's slices and permutations. SqueezeNet and
the distilled LeViT have no single linear head. DeiT of transformers was not tested, because the trial's script could not construct it.

## A lost file

The merge omits it after 30 s, like an old base, because the default inputs can replace it. A new federation adopts a staged file in the transaction that creates it.
