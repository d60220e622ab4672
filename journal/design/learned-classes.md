# Keeping the base's rows, and recording the learned classes

## Problem

Algorithm 4 [erased classes without samples](../bugs/rounds-erase-classes-without-samples.md). The tasks are those of `benchmarks.class_coverage`, and
`benchmarks.heads` (*catalog*). Options were compared on seeds 0 and 1, mostly by replaying stored rounds in a prototype. Figures are the accuracies
without / with samples.

## Where the record is

| Option | Result |
| --- | --- |
| The model file's metadata | Released SDKs rebuild the metadata from the fields that they know, so their digests would differ. Not built. |
| The version's record and the merge request | `merge_updates` and a new federation from an export would lack it. Not built. |
| **A placeholder row** | Needs no format change, and each block reads its own part. It shows which classes nobody has trained, as their accuracy does. |

Initial models and versions of algorithm 4 have no record. If only unseen classes have samples, recognition cannot tell a trained base from a random one.
The cosines between rows alone missed 4 of 26 trained heads, whose classes then fell to 0%. Their alignment with the covariance and its inverse shows
the rest. Summing the three squared scores took a random head for trained, so the largest decides.

## How far to move

B + t (V - B), after one round:

| Case | Leave-one-out error | t = 0 | ¼ | ½ | 1 |
| --- | --- | --- | --- | --- | --- |
| catalog, linear, one member absent in round 2 | 0.08 | 58/43 | 62/50 | 64/55 | 60/58 |
| frozen, cosine, 75% | 0.51 | 79/76 | 81/82 | 83/86 | 90/84 |
| spectrum, cosine, 75% | 0.88 | 72/75 | 68/78 | 62/80 | 50/79 |
| frozen, linear, trained initial model, 5% | 3.28 | 88/91 | 87/93 | 85/93 | 55/76 |

The coverage does not predict the best t, but the error does. Replacing only the measured rows gave a weak initial model 60/100 instead of 57/60, but a
strong one 65/82 instead of 87/90. So their t follows the simulated gain, corrected by the accuracy that members measure. Ten blends without a gain
took a frozen cosine head from 85 to 79, so a t below 1 needs a gain too.

Holding the absent classes' share of the samples at the base's gave the catalog's sampled quarter 75 instead of 66. Raising it in full was wrong for
well-separated classes, where it added up to 17 to their logits.

## New classes

The mean change of the old classes, and the accuracy of the new ones, over 32 rounds:

| The rivals' mean row, plus | Result |
| --- | --- |
| Only a bias | -6 / 67 |
| The discriminant against the rivals, times 0.3 or 1 | -2 / 74, -3 / 78; with sparse features down to -30 |
| A damped discriminant against the origin | -8 / 75; with dense features down to -23 |
| **Both**, in units of the rivals' deviation | -1 / 81 |

A look-alike rival can still lose most of its samples: 74 points in the catalog at a recall of 90%, and 53 with a recall that falls to 65% for a single
rival. Protecting the rivals' estimated means changed almost nothing, because those are too far off.

## Ten rounds of a trained backbone

| Option, seed 0 | Linear, 5% | Linear, 75% | Cosine, 25% | Cosine, 75% |
| --- | --- | --- | --- | --- |
| The base | 87/86 | 89/87 | 86/82 | 87/84 |
| Algorithm 4 | 66/94 | 83/88 | 74/90 | 58/88 |
| The base's rows, mapped | 73/52 | 85/87 | 75/87 | 67/87 |
| That with a quarter of the step | 70/51 | 90/86 | 83/85 | 83/86 |
| The reference's ridge shrinks toward the base | 86/86 | 81/89 | 69/90 | 58/88 |
| That with half the step | 87/87 | 87/88 | 77/89 | 73/87 |
| **That with a quarter** | 87/87 | 89/87 | 79/88 | 81/87 |

I first blamed the step, but the ridge moved the predicted features even when the backbone did not move. The rest is forgetting: at the full step, an exact
discriminant on the last cosine backbone has only 73. So a round of fewer classes than features takes a quarter of the step ([later](../bugs/faults-of-kept-classes.md): only below a coverage of 0.4). In three absences from round 2 on
(seeds 100 to 107), that lowers the loss from 5.8 to 1.8 points with 150 samples per class, and from 10.5 to 7.0 with 15. The other classes gain 2.9 and 1.3 points less.

## Other checks

`catalog-small`, seed 100, version 4: 92.9 with either algorithm. With 36,000 Gaussian classes, rounds of 5%, 25% and 75% changed the others by at most 0.4
points. A round of 200 new classes gave 96/90 from a base of 97, where algorithm 4 gave 34/16.

## Open

- Ten partial rounds still cost a cosine head on a trained backbone over 5 points.
- Unstocked rows of a cosine head of algorithm 4, and unseen rows of a trained initial model, can count as learned until they get samples.
- A round of very few known classes does not improve them.
