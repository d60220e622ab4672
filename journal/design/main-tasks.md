# Data-rich tasks, and a peer with a refitted classifier

**Problem.** No task had the members' regime: thousands of classes, many images of each, and long training. Algorithm 2 was
tuned without it, and fell from round to round there. The benchmark also described baselines and suites that had no results.

## Decisions

| Option | Result |
| --- | --- |
| Inputs rendered on access, behind a fixed list of labels | Adopted. A member has half a million samples and an ordinary `DataLoader`, and rendering takes 4% of a step. |
| `torch.compile` | 11.6 against 13.0 ms a step on `catalog`, and 16.7 against 19.5 on images. Removed. |
| bfloat16 | A product of the classifier's size is 4 to 5 times faster, but a whole step only 16%. Kept. |
| The image task with the loose crops of `fine-grained-resnet` | Four small CNNs reached 14 to 19% in 2,000 pooled steps at 32 pixels. With crops halfway to a detector's, the pretrained backbone has 44.6 and pooled training 90.9. |
| A search that runs before every result | It could not finish on these tasks. `settings.py` records the settings, and `--set` runs a grid. |
| FedProx, FedAvgM, FedAdam, Fisher averaging, independent starts and the FedFisher tasks | Removed, since they had no current results |

- **The peer's discriminant matters more than its optimizer.** I first gave it 16 samples per member and class. With 64, a
  damping of 0.05 and the members' offsets removed, one backbone rose from 59.3 to 68.7.
- **Pooled training was too weak at first.** With label smoothing it had 86.3 on `catalog-small`, below both federations.
  Without smoothing, with a margin and with the peer's discriminant it has 91.7. fedmerge still passes it on three catalog
  tasks, so it is a reference and not an upper bound; it should get fedmerge's classifier next.
- **The peer is tuned for exchange 4.** On `catalog-hard` it falls after exchange 5, perhaps because of its momentum of 0.8. On
  `product-images`, SGD at 0.2 had 47.6, 53.4 and 57.6 with an exact classifier, so it may pass AdamW later.
- **`catalog-hard` is harder but hardly less saturated.** The peer ends 4 points from pooled training, against 2 on `catalog`.
  Only the image tasks leave a large gap.

## Giving the baselines the product's classifier

The baselines' discriminant now has kernel offsets, the weighted scatter between members, and the trained rows. It reads only
the members that take part in the exchange; before, it also read absent ones. The peer's version 3 on seed 0:

| Discriminant | `product-images` | `catalog-small` |
| --- | --- | --- |
| Constant offsets | 62.1 | 88.5 |
| Kernel offsets | 74.3 | 89.8 |
| **And four times the scatter** | 77.2 | 89.8 |
| Without the trained rows | 77.1 | 89.7 |
| With rows averaged over their holders only | 77.2 | 89.7 |

So most of the earlier lead on images came from the classifier, which needs no merge. The gap ratios after exchange 4, whose
target is 0.5, are now:

| Task | Seeds | Ratio | What limits it |
| --- | --- | --- | --- |
| `catalog-small`, `catalog-small-long`, `catalog-hard` | 3, 1, 3 | 0.13, 0.16, 0.46 | |
| `catalog`, `catalog-60` | 3, 1 | 0.63, 0.86 | By round 3 the merged backbone is within 0.3 of the plain mean's. Rates are untuned. |
| `product-images` | 3 | 0.69 | Probably 3,000 sequential steps against 40,000; shuffling the members' data gained nothing |
| `fine-grained-resnet`, `pretrained-vit` | 2, 1 | 0.57, 0.52 | Few samples per member, and the noise on rare classes |
| `fashion-pretrained` | 1 | 0.96 | Neither method gains from about 20 steps a round. A third of the rate did not help. |

[solver-step.md](solver-step.md) has the attempts. On `shelf-vit`, half and twice the rate gained nothing by round 10. The peer on
`pretrained-vit` fell in round 2 with both corrections that I tried, so a better setting may exist.

## Baseline figures

These have the discriminant with constant offsets.
Accuracy of versions 1, 2 and so on. The peer deploys the exact classifier of version t after exchange t + 1. Seed 0 is tuning.
*Margin* is a margin of 2 and a prior offset of 0.1; on data-rich tasks it also has no label smoothing. `settings.py` has the other fields.

| Task | Method | Seed | Rate | Trained classifier | Exact classifier |
| --- | --- | --- | --- | --- | --- |
| catalog | pooled, margin | 100 | adamw 0.005 | 90.4 | 94.0 |
| catalog | pooled, margin | 101 | adamw 0.005 | 91.0 | 93.8 |
| catalog | pooled, margin | 102 | adamw 0.005 | 90.0 | 93.6 |
| catalog | scaffold, margin | 100 | adamw 0.01 | 11.7, 17.5, 32.4, 50.3, 55.3, 48.5, 44.4, 45.1, 46.9, 47.3, 47.0 | 89.3, 91.5, 92.2, 92.8, 93.0, 93.0, 93.3, 93.7, 93.6, 93.7, 93.7 |
| catalog | scaffold, margin | 101 | adamw 0.01 | 13.8, 21.5, 39.8, 57.9 | 90.0, 92.0, 92.3, 92.8 |
| catalog | scaffold, margin | 102 | adamw 0.01 | 12.9, 21.0, 38.5 | 89.2, 90.9, 91.7 |
| catalog-60 | pooled, margin | 100 | adamw 0.005 | 94.8 | 95.8 |
| catalog-60 | scaffold, margin | 100 | adamw 0.01 | 12.4, 16.9, 28.0 | 89.8, 93.3, 93.9 |
| catalog-hard | pooled | 100 | adamw 0.01 | 75.2 | 75.8 |
| catalog-hard | pooled, margin | 100 | adamw 0.01 | 74.1 | 76.8 |
| catalog-hard | pooled | 101 | adamw 0.01 | 76.4 | 76.2 |
| catalog-hard | pooled, margin | 101 | adamw 0.01 | 75.6 | 77.1 |
| catalog-hard | pooled | 102 | adamw 0.01 | 72.1 | 72.3 |
| catalog-hard | pooled, margin | 102 | adamw 0.01 | 71.0 | 73.2 |
| catalog-hard | scaffold, margin | 0 | adamw 0.02 | 10.5, 14.8, 24.0 | 65.2, 67.5, 69.6 |
| catalog-hard | scaffold, margin | 0 | adamw 0.04 | 10.0, 16.3, 26.8 | 65.2, 67.4, 69.1 |
| catalog-hard | scaffold, margin | 0 | adamw 0.08 | 9.2, 14.5, 23.4 | 64.8, 63.3, 66.0 |
| catalog-hard | scaffold, margin | 100 | adamw 0.02 | 9.8, 13.6, 22.6, 32.9, 34.6, 30.6, 28.9, 29.0, 30.3, 31.9, 32.7, 32.6 | 68.4, 71.2, 72.3, 73.4, 72.8, 71.3, 70.1, 69.9, 70.6, 70.5, 70.8, 70.8 |
| catalog-hard | scaffold, margin | 100 | adamw 0.06 | 8.8, 14.6, 25.7, 35.4, 36.7, 32.7 | 68.2, 69.5, 70.7, 72.5, 72.9, 73.9 |
| catalog-hard | scaffold, margin | 101 | adamw 0.02 | 7.7, 13.0, 25.7, 36.4, 37.2, 31.9, 29.4, 29.8, 31.7, 33.1, 33.6, 34.0 | 68.7, 71.8, 72.8, 73.6, 73.5, 72.0, 70.7, 70.3, 70.4, 70.7, 70.9, 70.8 |
| catalog-hard | scaffold, margin | 102 | adamw 0.02 | 8.7, 14.1, 24.7, 31.7, 31.7, 28.6, 26.9, 27.4, 28.9, 30.0, 30.4, 30.3 | 64.3, 66.8, 68.3, 69.2, 69.1, 67.7, 66.9, 66.7, 66.4, 66.7, 66.8, 66.5 |
| catalog-hard-absent | scaffold, margin | 100 | adamw 0.02 | 10.3, 15.3, 24.5, 30.5, 30.5, 29.6 | 67.9, 71.0, 72.3, 73.1, 73.0, 72.1 |
| catalog-small | pooled, margin | 0 | adamw 0.005 | 84.8 | 90.1 |
| catalog-small | pooled, margin | 0 | adamw 0.01 | 85.1 | 91.7 |
| catalog-small | pooled | 0 | adamw 0.01 | 86.3 | 85.6 |
| catalog-small | pooled, margin | 0 | adamw 0.02 | 84.8 | 91.7 |
| catalog-small | pooled | 100 | adamw 0.01 | 86.5 | 87.2 |
| catalog-small | pooled, margin | 100 | adamw 0.01 | 84.7 | 92.1 |
| catalog-small | pooled, margin | 101 | adamw 0.01 | 87.0 | 92.8 |
| catalog-small | pooled, margin | 102 | adamw 0.01 | 80.6 | 89.9 |
| catalog-small | scaffold, margin | 0 | adamw 0.02 | 10.7, 16.1, 28.8 | 81.2, 87.1, 88.5 |
| catalog-small | scaffold, margin | 0 | adamw 0.04 | 10.1, 15.9, 28.5 | 84.0, 86.6, 87.8 |
| catalog-small | scaffold, margin | 0 | adamw 0.08 | 9.1, 14.9, 27.3 | 80.3, 80.9, 83.5 |
| catalog-small | scaffold, margin | 100 | adamw 0.02 | 12.9, 21.2, 33.6, 45.9, 49.3, 46.1, 44.4, 46.0, 47.2, 47.1, 48.2, 48.5 | 83.0, 87.6, 88.8, 89.5, 90.0, 90.7, 90.9, 91.3, 91.5, 91.7, 91.9, 91.9 |
| catalog-small | scaffold, margin | 100 | adamw 0.06 | 11.5, 20.5, 33.6, 47.1, 50.9, 46.8 | 83.0, 84.8, 86.8, 88.1, 89.1, 89.7 |
| catalog-small | scaffold, margin | 101 | adamw 0.02 | 11.8, 18.8, 36.2, 48.8, 51.2, 48.0, 48.2, 49.1, 48.9, 48.4, 48.9, 49.0 | 85.3, 89.3, 90.5, 91.2, 91.7, 92.2, 92.1, 92.7, 92.7, 92.7, 92.8, 92.8 |
| catalog-small | scaffold, margin | 102 | adamw 0.02 | 11.9, 17.1, 28.4, 38.2, 41.0, 39.0, 38.8, 39.9, 41.1, 41.4, 41.8, 41.4 | 79.9, 84.5, 86.2, 87.2, 88.2, 88.8, 89.2, 89.6, 89.9, 89.9, 90.0, 90.1 |
| catalog-small-long | pooled, margin | 100 | adamw 0.005 | 93.2 | 93.9 |
| catalog-small-long | scaffold, margin | 100 | adamw 0.005 | 16.8, 25.9, 41.5, 61.5 | 87.5, 91.1, 92.1, 92.8 |
| fashion-cnn | pooled, margin | 100 | adamw 0.004 | 86.3 | 86.0 |
| fashion-cnn | scaffold, margin | 100 | sgd 0.04 | 60.0, 65.6, 69.1, 76.5, 75.8, 76.9, 78.9, 80.0, 79.9, 80.5, 80.7, 80.5 | 75.7, 77.5, 78.2, 79.3, 79.2, 80.0, 80.6, 80.7, 80.7, 81.2, 81.2, 81.3 |
| fine-grained-resnet | pooled | 100 | adamw 0.002 | 93.5 | 93.8 |
| fine-grained-resnet | scaffold, margin | 100 | sgd 0.1 | 9.8, 24.3, 41.8, 58.6, 72.8 | 29.5, 54.0, 72.6, 80.7, 85.0 |
| pretrained-vit | scaffold | 100 | adamw 0.0002 | 1.5 | 23.1 |
| product-images | pooled | 100 | adamw 0.004 | 81.3 | 87.6 |
| product-images | pooled, margin | 100 | adamw 0.004 | 79.5 | 84.9 |
| product-images | pooled | 101 | adamw 0.004 | 89.5 | 93.2 |
| product-images | pooled | 102 | adamw 0.004 | 83.8 | 88.5 |
| product-images | scaffold, margin | 0 | adamw 0.0015 | 18.9, 25.1, 30.4 | 52.0, 56.9, 60.6 |
| product-images | scaffold, margin | 0 | adamw 0.004 | 20.9, 26.8, 33.8 | 55.0, 58.8, 62.1 |
| product-images | scaffold, margin | 0 | sgd 0.4 | 12.0, 29.4 | 46.7, 51.9 |
| product-images | scaffold, margin | 100 | adamw 0.004 | 18.8, 24.8, 30.8, 34.2 | 50.8, 54.8, 57.6, 59.2 |
| product-images | scaffold, margin | 101 | adamw 0.004 | 19.4, 27.4, 33.9, 38.7 | 58.2, 61.9, 62.9, 64.0 |
| product-images | scaffold, margin | 102 | adamw 0.004 | 21.4, 28.1, 34.9, 39.8 | 57.0, 60.9, 63.8, 66.0 |
| shelf-resnet | pooled | 100 | adamw 0.016 | 96.9 | 96.4 |
| shelf-resnet | scaffold | 100 | sgd 0.1 | 6.4, 31.2, 57.1, 70.2, 77.4, 81.0, 83.2, 85.3, 86.8, 88.5, 89.4, 90.3 | 46.9, 62.4, 72.1, 78.6, 81.9, 84.5, 86.9, 87.8, 89.6, 90.6, 91.0, 91.7 |
| shelf-vit | pooled | 100 | adamw 0.008 | 91.8 | 90.2 |
| shelf-vit | scaffold | 100 | adamw 0.004 | 9.0, 25.9, 44.4, 53.9, 58.9, 61.0, 64.7, 66.2, 70.2, 71.1, 73.4, 73.2 | 19.1, 37.7, 52.3, 59.1, 63.4, 66.7, 69.7, 72.7, 74.3, 76.0, 77.0, 77.9 |
| synthetic-mlp | pooled | 100 | sgd 0.05 | 94.2 | 93.0 |
| synthetic-mlp | scaffold | 100 | sgd 0.2 | 27.9, 51.2, 75.5, 85.4, 88.5, 90.1, 91.5, 91.8, 92.4, 92.5, 92.5, 92.7 | 76.9, 82.0, 84.6, 86.0, 86.6, 87.5, 88.4, 89.3, 89.7, 90.1, 90.4, 90.6 |
