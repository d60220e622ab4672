# Personalisation

**Problem.** An early version is worse for most members than the model that they could train alone, even with their
own prior added: after round 1 it won for 0% to 15% of the members on five tasks. A second exchange is not available,
so any remedy has to be local.

All figures are for seed 1: the mean accuracy in percent on the test set, weighted by each member's class mix, and in
parentheses the percentage of members that beat their own model. That model trains for the steps of four rounds. The
versions came from the merge and the recipe before their last tuning (prior offset 1, no margin).

| Task, round | Alone | Prior only | Classifier fit | Fine-tuning, then classifier fit |
| --- | --- | --- | --- | --- |
| `fashion-cnn`, 1 | 93.8 | 91.3 (5) | 94.0 (65) | 94.2 (75) |
| `fashion-cnn`, 4 | 93.8 | 94.1 (65) | 94.6 (75) | 94.8 (85) |
| `synthetic-mlp`, 1 | 82.9 | 72.0 (10) | 89.2 (95) | |
| `synthetic-mlp`, 4 | 82.9 | 95.4 (100) | 95.8 (100) | |
| The same, first 20 members, 1 | 85.6 | 72.6 (0) | | 88.7 (95) |
| The same, first 20 members, 4 | 85.6 | 95.5 (100) | | 95.9 (100) |
| `shelf-resnet`, 1 | 74.1 | 56.3 (15) | 63.1 (20) | 71.7 (35) |
| `shelf-resnet`, 4 | 74.1 | 94.5 (100) | 93.6 (100) | 91.8 (100) |
| `fashion-pretrained`, 1 | 92.8 | 80.8 (0) | 93.5 (70) | |
| `fashion-pretrained`, 4 | 92.8 | 92.3 (30) | 94.8 (90) | |
| `absent-members`, 1 | 86.5 | 53.1 (0) | 68.5 (0) | |
| `absent-members`, 4 | 86.5 | 89.0 (75) | 90.0 (75) | |

**The loss on `shelf-resnet` in round 4 comes from the test set.** It mixes the lighting of all members, and a
personalised model adapts to one. On 1,000 new images under each member's own lighting, round 4 goes from 94.5 with the
prior to 96.7 (worst member -0.6), and round 1 from 56.2 to 85.5 (worst member +9.0).

## What else was tried

| Option | Result |
| --- | --- |
| Fine-tuning alone at a fixed relative rate of 0.01, 0.03 or 0.1, `shelf-resnet`, round 1 | 72.0, 75.2, 77.1; at most 50% of the members. It has no safeguard for a model that needs a lower rate. |
| The same at 0.03 with 300 steps, or with BatchNorm in training mode | 77.5 and 76.8, both 50%. Neither is worth three times the cost or changed statistics. |
| Accept a stage on held-out loss alone | `fashion-cnn` 94.3 (80) and 94.9 (85): within noise, and it can accept more errors. |
| Accept only with significantly fewer errors | `shelf-resnet`, round 4: 93.2; but `fashion-cnn` 93.5 (65) and 94.4 (75). |
| Take the largest rate within one standard error; average the weights of two rates | `fashion-cnn` 94.3 (75) and 94.9 (80); 94.5 (80) and 94.8 (85). |

A first script showed 95% for a fixed rate on `fashion-cnn`, which prompted the last three rows. It had scored only a part
of the test set, and the model trained alone on all of it.

**Decision.** Both stages, each accepted if it lowers the held-out loss without adding errors. The fine-tuning holds
2,048 samples in memory, so it serves small members; the classifier fit uses up to 200,000. After round 1 a network whose
features are still poor stays behind the members' own models, and no local step that was tried closes that gap.

## Large catalogs and unknown products

**Problem.** That design had three faults on a large catalog. The classifier fit cost samples times classes in each of 120
iterations: 160 to 200 CPU seconds for 20,000 samples and 3,000 classes. It failed on one sample. And it made unknown
products confident.

The experiments used a prototype of the catalog task with 3,000 classes, and versions made of a plain mean with an exact,
calibrated discriminant. The table is for the smallest member after round 1, on new samples under its own conditions; alone
it reaches 97.2. The last two columns are the percentage of products with a confidence above 0.8: new variants of its
brands that the catalog lacks, and catalog products that it does not stock, taken for one that it does.

| Option | Accuracy | New | Not stocked |
| --- | --- | --- | --- |
| The version | 80.3 | 40 | 1 |
| Its prior | 94.1 | 61 | 15 |
| A flat prior: count + median count | 91.1 | 44 | 1 |
| The first design, on 20,000 samples | 95.2 | 60 | 15 |
| Logits mixed with an own discriminant of the stocked classes | 95.5 | 68 | 58 |
| 1,000 streamed steps on the stocked rows | 97.2 | 68 | 55 |
| Streamed steps with a fixed classifier, then a discriminant with predicted means for the other classes | 97.9 | 75 | 29 |
| That, scaled until held-out samples with their own class masked are as confident as in the version | 97.9 | 55 | 22 |
| That, scaled to the version's mean confidence instead | 97.9 | 12 | 5 |
| That, with 4% reserved for unknown products (chosen) | 97.9 | 43 | 15 |
| The same, with a classifier that is fine-tuned too | 97.8 | 51 | 24 |

- The streamed fine-tuning is what reaches the member's own model, and the discriminant adds 0.7 points. Together they take
  34 CPU seconds on 200,000 samples.
- Masking a sample's own class looked like an exact stand-in for an unknown product, and is not: it removes the likeliest
  stocked neighbour, which a new variant still has.
- Keeping the version's confidence is safest, but leaves a model that is right in 98% of the cases with only 66% of them above
  0.8. The chosen rule has 91%, and a mean confidence 4 points below the accuracy.
- The discriminant alone fails on features that are far from Gaussian: 86 to 88% on a ring with frozen random features, where the
  logistic fit has over 90%. So the logistic fit stays where it is cheap.
- On the same versions and 12 members, the new design against the first: `fashion-cnn` 93.6 against 93.3 in round 1, and 94.1
  against 94.2 in round 4; `shelf-resnet` 74.2 against 72.6 in round 1.
- A two-layer network with 30,000 classes and 120,000 samples takes 115 s on one core.

## Longer fine-tuning, and the version's confidence

On algorithm 3's versions, the design above still missed twice. On `catalog-hard` only 42% of the members gained after
round 1. And the calibrated versions are far less confident than the prototype's, so a limit of 96% of the held-out accuracy
raised the confident share of unknown products from 4% to 40%. Tuning seed 0, round 1, for the smallest, a middle and the
largest member:

| Option | Accuracy | Unstocked products above 0.8, before the new scale |
| --- | --- | --- |
| Alone | 92.8, 94.9, 96.1 | |
| At most 1,000 steps | 93.5, 94.8, 95.1 | 21, 10, 34 |
| Three times the rate of the best trial | 94.0, 95.1, 95.6 | 20, 10, 39 |
| The classifier is trained too | 94.2, 95.4, 95.6 | 33, 15, 57 |
| At most 3,000 steps | 93.5, 95.8, 96.0 | 21, 10, 36 |
| 3,000 steps, and the classifier | 94.2, 96.2, 96.4 | 33, 18, 59 |

Steps cost only time, so the limit is now 10,000, still within one epoch. A trained classifier forgets the rest of the catalog.

The scale changes no prediction, so it only selects a point on one trade-off. For the middle member, the percentage of its own
and of new products above 0.8:

| Scale | Round 1 | Round 4 |
| --- | --- | --- |
| The version itself | 33, 4 | 51, 13 |
| 96% of the held-out accuracy | 86, 42 | 87, 43 |
| The version's confidence with the true class masked | 58, 11 | 88, 46 |
| The version's confidence on its errors | 40, 6 | 86, 40 |
| The version's mean confidence (chosen) | 22, 2 | 53, 5 |

Only the last never raised the unknown share, in all six cases. Its price is an underconfident model.
