# Better features: extrapolation, and a loss without smoothing

**Problem.** With an exact classifier, algorithm 2's backbone trailed SCAFFOLD's on data-rich tasks. Its dampings and
momentum followed the members' reported accuracy gain, through five constants.

**Method.** A PyTorch prototype of the pipeline, on seed 0, with one run for each figure. Every figure is the balanced
accuracy of a merged backbone with the discriminant of `benchmarks/quality/discriminant.py`, and members start from that
discriminant, calibrated. Repeated runs differ by about 0.3. No GPU was available, so most ideas were first tried on three
half-size catalog tasks whose 12 members train as one batched model, at 6 core-seconds a round: *LN* with LayerNorm, *BN*
with BatchNorm, and *scarce* with 1,500 samples per member. *Images* is `product-images` at 400 steps, *small* is
`catalog-small`, and *shelf* is `shelf-resnet`. `experiments/extrapolation/` has the rejected changes to local training,
rewritten against the product; they do not repeat these figures exactly.

## What limits the features

- **Not skew, on images.** With the samples shuffled among the members, round 2 had 63.3 against 63.9. Pooled training
  reaches 90.9, in 40,000 sequential steps. So I looked for a longer step, not for a loss against skew.
- **The classifier, on catalogs.** One backbone of round 3, on an early form of `catalog-hard`, scored 59.3 with a
  discriminant of 16 samples per member and class, 68.7 with 64 samples, more damping and the members' offsets removed, 70.6
  with 256, and 73.0 with a logistic regression on those 256. Pooled training had 71.1.

## A longer step

Single merges of stored members. Δ is the Kronecker solution less the starting point, and C the layer's pooled input
covariance with mean variance 1.

| Added to the solution | LN 1 | LN 2 | BN 1 | BN 2 | Scarce 2 | Shelf 1 | Shelf 3 | Images 1 | Images 2 | Images 3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 68.0 | 78.6 | 67.8 | 71.5 | 71.4 | 58.3 | 78.8 | 57.4 | 63.0 | 58.6 |
| Δ | 68.8 | 77.5 | 68.5 | 71.7 | 72.1 | 60.6 | 79.7 | 54.7 | 65.5 | 59.4 |
| Δ with equal singular values, as in Muon | 69.9 | 78.4 | 69.0 | 71.5 | 72.1 | 61.4 | 80.1 | 56.1 | 65.2 | 58.8 |
| 1.5 (I + G)⁻¹ Δ, with the gradient factor | 70.2 | 78.3 | 69.0 | 71.6 | 71.9 | 61.1 | 79.5 | 57.1 | 65.3 | 59.8 |
| **1.5 Δ (I + C)⁻¹** | 71.7 | 79.1 | 69.8 | 72.3 | 72.7 | 61.3 | 80.0 | 59.5 | 65.8 | 60.7 |
| 2 Δ, filtered by both factors with damping 0.3 | 74.3 | 80.1 | 70.3 | 72.3 | 73.0 | 60.3 | 79.1 | 59.9 | 65.3 | 60.3 |

A uniform step overshoots along strong inputs, where the members have converged. Filtering by C gained on every merge, and
needs only an inverse that the solver's code already provides; both factors would need two eigendecompositions.

- **The factor is 1**, although 2 to 4 were better in single merges. If a member closes the share ρ of its distance to an
  optimum, a total step g converges only while g ρ < 2. Members that train for days have ρ near 1, and 1 + 1 / (1 + c) is
  the largest step of this form that is safe for all of them. It also leaves no tuned constant.
- **Δ must be taken before BatchNorm is folded.** In folded coordinates, with the bias as a column, the first image round
  fell from 46.0 to 33.6, and to 39.8 with the rows' scales removed.
- **Whole runs gain less than single merges**, and mostly early. With factor 2 and damping 0.6, rounds 1, 2, 3 and 6:

  | | Without | With |
  | --- | --- | --- |
  | BN | 69.1, 71.9, 72.6, 73.3 | 70.8, 72.8, 73.0, 73.1 |
  | Scarce | 67.9, 72.2, 73.4, 73.7 | 71.0, 74.0, 74.5, 74.3 |
  | LN | 70.2, 79.8, 82.9, 84.8 | 71.4, 79.2, 81.6, 84.9 |

- **The activation scale** gained up to 1.7 with BatchNorm and lost up to 2.4 without. With a base, it now applies only to
  layers with a folded BatchNorm, in every round.
- **Exact BatchNorm statistics** gained 1 to 2 on images in round 1, 1.9 and 0.5 on shelf, and nothing on catalogs. They would
  delay the refitted classifier by another round, so they were not built.

## Damping

I expected that both factors need more damping when members disagree. Only the input factor does. On catalogs the whole gain
of the Kronecker solution comes from the gradient factor, and the input factor costs up to 6 points; on images it gains 1 to 5.
Round 1, where δ is the variance of the members' weights over the squared mean:

| | Small, rate 0.007 | 0.02 | 0.06 | LN, 0.09 | Images, 0.012 | Shelf, 0.012 |
| --- | --- | --- | --- | --- | --- | --- |
| δ, by layer | 0.4-0.9 | 1.1-2.0 | 2.4-4.2 | 2.1-4.5 | 0.1-2.2 | 0.2-4.0 |
| Plain mean | 58.8 | 76.7 | 80.5 | 48.4 | 46.9 | 52.7 |
| Constant dampings | 76.2 | 78.2 | 71.0 | 64.4 | 47.3 | 61.9 |
| Both x (1 + δ²), extrapolation / (1 + δ²) | 74.0 | 77.8 | 78.5 | 62.2 | 47.9 | 58.2 |
| Input damping x (1 + 10 δ²) | 76.7 | 80.6 | 76.4 | 67.4 | 48.0 | 60.4 |
| **Input damping x (Σ nₖ ‖Wₖ‖² / ‖W_base‖²)²** | 76.7 | 80.5 | 76.4 | 67.6 | 47.5 | 60.6 |

δ depends on the alignment, so the guard would compare two different objectives. The ratio of norms does not, and has no
constant. It misses disagreement once weight decay holds the norms constant.

## High learning rates

At five times its rate, the Flower example lost 8 points against algorithm 2, and accuracy fell as the first layer's norm grew. That layer is
exempt from λ. The members' changes there had a mean cosine of 0.06 to 0.13, against 0.2 to 0.66 at the example's rate, so most of their
mean is noise. Let q be the variance of the mean change over its squared norm. `experiments/extrapolation/flower_rates.py`, 4 members, round 4, means of seeds 1 to 4:

| Rule | Rate 0.1 | Rate 0.02 |
| --- | --- | --- |
| Extrapolation with the factor 1 / λ | 75.1 | 83.7 |
| None | 79.1 | 83.7 |
| λ in the first layer too | 78.5 | 83.7 |
| The activation scale, by row; as a cap on the layer | 77.0; 77.1 | 84.0; 84.2 |
| Factor x (1 - q), all layers | 78.5 | 83.6 |
| Factor x (1 - 2 q), all layers | 80.5 | 83.9 |
| Factor x (1 - 2 q), first layer | 81.6 | 83.9 |
| The same with 1 - 3 q; with 1.5 - 4 q | 81.2; 81.9 | 84.1; 84.1, but both lose 1 in round 1 |
| 1 - 2 q, and the factor -0.5 in the second layer | 78.1 | |
| **1 - 2 q, and the solver's offset x (1 - q), first layer** | 82.1 | |

- I guessed that the growing norm was the cause, because it raises the effective rate. Restoring the activations' scale recovered only 2 of the 7 points.
- On seeds 5 to 12, the chosen rule has 82.4 against 75.1, and gains on each of them.
- **Disagreement is noise only if samples are scarce.** On `catalog-small`, q is 0.35 to 0.51 in the first layer, because members hold different
  classes, and there the extrapolation gains. That task has 160 samples per weight and the example under 2. The limit of 16 lies between them and was not tuned.
  Convolutions are exempt, so no image task changes.
- On 42 random federations with a linear first layer, the factor 1 - 2 q changed rounds 1 to 4 by -0.2, -0.1, +0.1 and +0.3 on average.

## Local training

| Change | Result | |
| --- | --- | --- |
| No label smoothing | LN, round 3: 74.1 against 70.4, with 16 samples per class. In the product, `synthetic-mlp` had 89.2 against 76 in round 6, because a smoothed loss shrinks the features against a calibrated classifier. | Adopted |
| Margin 2 or 3 | With BatchNorm: images +2.0, BN +1.2, scarce -0.1. Without: small +0.2, `shelf-vit` -1.9, `synthetic-mlp` -0.6. | Kept, with BatchNorm |
| Momentum 0.8 instead of 0.5 | Round 3: small +0.7, images +0.6, LN 0. `synthetic-mlp` lost 0.5 by round 7, and LN diverged in round 6 at three times the rate. 0.5 + 0.6 / t lost 1.3 on images. | 0.5, constant |
| No drift correction | Within 0.7 on every rich task, in both directions. It gained 2 late on the small tasks (adaptive-merge.md). | Kept |
| A flat prior over the whole catalog | Within 0.4. Probably AdamW moves the unstocked rows away in a few steps. | Rejected |
| The same with those rows fixed | Round 4: images +0.3, small -0.2, LN 0, shelf -0.2. This was my strongest guess. | Rejected |
| The whole classifier fixed | Round 4: images +1.8, shelf +0.7, BN -0.5, LN -3.0. It cannot use features that the base lacks. | Rejected |
| Round 1 starts from the member's own discriminant | Rounds 1 and 4: images +4.5 and +1.6, LN +2.3 and +0.2, BN -1.2 and +0.3. | Not built |
| Center loss | Weight 1: LN -3.2, BN 0, scarce +0.5. Weight 3: images -3.5. | Rejected |
| Classes weighted by 1 / √count | Within 0.5 | Rejected |
| BatchNorm re-parameterised to keep the base's function on the member's data | Images, round 3: -5.4. Frozen statistics: -1.2 at a third of the rate. | Rejected |

A drift correction is now divided by 1 + the number of missed versions. A member that missed an early round had applied its
large correction in full, moved twice as far as its peers, and was rejected in 2 of 48 simulated federations.

## Next

- A pretrained ViT lost against the plain mean. [solver-step.md](solver-step.md) has the cause, and extends the damping rule.
- `synthetic-mlp` and `shelf-vit` end 2 and 4 points behind SCAFFOLD. Algorithm 2 moved toward the plain mean in late rounds.
- The local discriminant in round 1 gains where training is short. A baseline could use it too.
- A rule for when to fix the classifier would gain about 2 points on images. I found no signal that separates images from LN.
- On catalogs, a classifier nearer to the logistic regression is worth up to 4 points.
- Without the input factor the solution has a closed form, and needs no conjugate gradients. That costs 1 to 5 points on images.
