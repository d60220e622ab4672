# What local training can do about the gap on images

**Problem.** With [colour jitter](camera-augmentation.md), exchange 4 of `product-images` is 5.8 points below pooled training.
Exact class means would add only 0.2, so the gap is in the backbone.

**Method.** `python -m experiments.local_training.screen` runs a proxy at a tenth of the cost: 60,000 photographs of 300 products at
20 x 20 pixels, 10 members, 300 steps of 48. It merges by the plain mean with round momentum and drift correction, and scores each
version with an exact discriminant. Each figure is one run on tuning seed 0. Treat differences under 0.6 as noise. No GPU was available.

## Where the gap is

| Exchange 4, CNN | Accuracy | Part of the gap |
| --- | --- | --- |
| Pooled training | 87.8 | |
| Federation with identically distributed members | 83.9 | 3.9: fewer sequential steps, and four merges |
| Own cameras, but every member has every product | 84.4 | |
| Own products, but every member has every camera | 79.6 | 4.3: label skew |
| Own products and cameras | 78.8 | 0.8: cameras |

Label skew is the largest part. [An earlier test](extrapolation.md#what-limits-the-features) found that skew cost nothing, but it compared
round 2 without jitter and with a weaker discriminant. My explanation, which I did not test directly: a member has few variants of each brand,
so the brand nearly identifies the product, and little gradient asks for the small details. The ViT has 67.9 against 80.4.

## Against a calibrated classifier

These runs trained against calibrated logits. **That was my mistake:** the product's `training/logit_scale` already divides them, by 2.2 at
the proxy's base. So a part of the temperature's gain below is one that the product has had all along. *Local fit* means that round 1
starts from a discriminant of the member's own features instead of random rows.

| Change | Versions 1 to 4 | Gain |
| --- | --- | --- |
| None | 70.8, 74.5, 77.2, 78.8 | |
| Temperature 2 | 70.4, 74.4, 77.9, 80.2 | +1.4 |
| The mean change times 1.6, in place of the merge's extrapolation | 70.0, 75.6, 78.5, 80.2 | +1.4 |
| Muon | 71.3, 75.9, 78.5, 80.0 | +1.2 |
| Margin 5 | 70.9, 74.3, 77.8, 79.8 | +1.0 |
| Local fit | 70.9, 74.5, 77.6, 79.6 | +0.8 |
| A frozen classifier from round 2 | 70.8, 74.5, 77.7, 79.3 | +0.5 |
| The same with a flat prior, which is the member's exact share of the pooled loss | 70.8, 74.2, 77.6, 79.2 | +0.4 |
| That, with each class's mean feature tied to the base's | 70.8, 74.2, 76.2, 77.6 | -1.2 |
| Exact BatchNorm statistics | 70.6, 74.8, 77.7, 79.1 | +0.3 |
| No drift correction | 70.8, 74.6, 77.2, 79.1 | +0.3 |
| Random saturation and tone curves | 70.8, 74.5, 76.6, 78.9 | +0.1 |
| A quarter of the rate in the linear layers | 69.3, 73.7, 76.4, 78.3 | -0.5 |
| Dropout 0.2 on the features | 70.1, 73.2, 75.4, 77.8 | -1.0 |
| 2.5 times the rate | 70.9, 72.2, 74.3, 76.8 | -2.0 |

| With local fit | Exchange 4 |
| --- | --- |
| Temperature 4; 8 | 81.6; 80.2 |
| Temperature 4, and a frozen classifier, with either prior | 81.2 |
| Temperature 4, and momentum 1 | 81.8 |
| Temperature 4, half the rate, and the change times 1.6 | 81.2 |
| Temperature 3, margin 4, and the change times 1.6 | 81.7 |
| **Temperature 4, and samples drawn by 1 / √(class count)** | 83.5 |
| Logits scaled in every batch to a mean difference of 1 between the largest two | 71.5 |
| The same, with a loss that is invariant to their scale; with a difference of 0.4 | 70.4; 67.4 |
| Pooled training at temperature 3 | 87.1 |

- A temperature, a longer step and more momentum do not add up: together they end near 81.7.
- The frozen classifier with a flat prior was my strongest guess against label skew, as it had been before the jitter. It failed again.
- A model undoes a temperature by growing its logits, within a few hundred steps. I expected that a loss that stays soft would gain more. It lost 8 points.
- On the ViT, temperature 3 gave 69.3, local fit 68.4 (and +2.3 in version 1), and a frozen classifier 67.6.

## With the product's logit scale

| Change | Versions 1 to 4 | Gain |
| --- | --- | --- |
| None | 70.8, 76.4, 78.5, 80.1 | |
| Samples drawn by count^-0.5 | 72.1, 77.6, 79.8, 81.2 | +1.1 |
| By count^-0.8 | 71.3, 77.2, 79.6, 81.3 | +1.2 |
| Losses weighted by count^-0.5; by count^-0.3 | 70.8, 76.4, 78.7, 80.6; 71.7, 76.7, 79.1, 80.4 | +0.5; +0.3 |
| Local fit, with rows of 0.25 times the features' norm; 0.1 times | 72.4, 76.6, 79.1, 80.6; 72.8, 76.7, 79.2, 80.6 | +0.5; +0.5 |
| Local fit, and shares by √(sample count) | 72.2, 76.2, 78.8, 80.7 | +0.6 |

## In the product

`small-images-cnn` with `RoundTrainer` and algorithm 4, on reporting seed 100. The temperature is in addition to the logit scale.

| Change | Exchanges 1 to 4 | Calibration error |
| --- | --- | --- |
| None | 55.6, 69.9, 74.1, 76.6 | 0.028 |
| Samples drawn by count^-0.5 (`--set balance_power=0.5`) | 54.3, 70.1, 74.8, 76.9 | 0.040 |
| That, and temperature 2 | 54.3, 71.0, 75.1, 77.4 | 0.036 |
| Both, and local fit | 59.8, 71.4, 75.1, 77.6 | 0.032 |
| Losses weighted by count^-0.5, temperature 2, and local fit | 60.7, 70.2, 74.6, 76.8 | 0.056 |
| Pooled training; with samples drawn by count^-0.5 | 83.8; 84.0 | |

**Decision.** The recipe stays. The proxy's best combination gained 4.7 over its own baseline, but the nearest one in the product gained 1.0,
on one seed, and no part of it more than 0.5. A temperature also asks the features to grow in every round, and I did not test that over many rounds.
The target of 3 points below pooled training is missed.

## Regularisers, replay and preconditioners

These runs have `calibrated=1` on seed 0. The CNN's baseline has 79.4 after exchange 4, and the ViT's 66.5.

| Change | Switch | CNN | ViT |
| --- | --- | --- | --- |
| Sharpness-aware training | `sam=0.5` | -0.9 | |
| A penalty on the features' correlations, as in FedDecorr | `decorrelation=0.1` | -0.5 | |
| Replay of the other members' classes, from images that invert the version | `replay=16` | -0.7 | |
| Replay of one real image per class, as labelled catalog pictures would allow | `replay_source=real` | +0.2 | |
| Rotated and recoloured images as further classes of a second head | `views=1` | -2.4 | -1.1 |
| Gradients whitened by the layer's input covariance, with power ½; with power 1 | `foof` | +0.5; +0.1 | +1.1; +1.1 |
| 2.5 times the rate; round momentum 1 | | | 0.0; -0.6 |
| The change times 1.6; times 2.5 | `outer` | | +0.7; +1.1 |
| Muon; with the change times 1.6 | `muon=1` | | +3.9; +5.2 |

Even real images of the absent classes gain nothing, so missing negatives do not explain the cost of label skew. A member may memorise one image at once.

## The transformer's gap

| Exchange 4, ViT | Federation | Pooled | Gap |
| --- | --- | --- | --- |
| AdamW, 300 steps per round | 66.5 | 79.2 | 12.7 |
| The same without label skew; also without own cameras | 70.4; 70.0 | | 8.8; 9.2 |
| Muon | 70.4 | 83.7 | 13.3 |
| AdamW, 1,200 steps | 72.0 | 86.8 | 14.8 |
| Muon, 1,200 steps | 75.8 | 85.4 | 9.6 |

Cameras cost nothing and label skew 3.9. The other 9 points remain with identically distributed members: ten parallel runs and four means learn less than
one run of ten times the length. Longer rounds do not close that. Muon helps pooled training as much, until that overfits.

## Next

- **Local fit gains 5.5 points in version 1**, and 0.2 in version 4. It should matter most for a pretrained network that takes few steps,
  so measure it on `fine-grained-resnet` and `pretrained-vit`. It must leave out classes with fewer than 5 images, whose means get noise.
- Not measured: tail averaging, ADMM or a quadratic model of the other members' losses, and tying features on the reference inputs.
