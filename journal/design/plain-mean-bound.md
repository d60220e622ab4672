# Keeping a version within 10 points of the plain mean

**Problem.** On seeds 90000 to 90999 of the random federations, 29 of 3,994 rounds were over 10 points below the plain mean of their inputs,
19 of them without a late input. In two seeds a member's training overflowed, and in three a member was rejected after it had diverged.

**Method.** Every round's inputs were stored. Each failure was scored again with only the stocked classes as candidates, with an exact
discriminant on the published backbone and on the plain mean's, and with the plain mean's classifier on the published backbone.

| Cause | Sign | Example: version, plain mean | Now |
| --- | --- | --- | --- |
| Classes without samples take those of measured ones | Restricting the candidates ends the deficit | 90875, round 2: 73, 91 | A bound, below |
| Members with one class never used the reference inputs | Only the exact discriminant does | 80071, round 2: 33, 64 | 99 |
| Long rows make unclipped SGD diverge | Rows of norm 100 to 1,600 | 90344, 90677, 90722 | A limit, below |
| The backbone is withheld | The plain mean's backbone is better | 60177, round 2: 50, 65 | The test's reference was wrong |

## Classes without samples

Their means come from a regression on the base's rows. With three to five measured classes, the error is as large as the mean, and the
uncertainty bias then moved the boundary to within one deviation of a measured mean. Rows that pretraining never saw are also nearly equal, so
an unstocked one became a copy of a stocked one. No test of the base's rows told those from an absent member's classes reliably.

So the merge bounds the effect instead. It simulates samples of the measured classes, and lowers all other biases until those samples are
within 2 points of the plain mean's classifier. Only biases change, so the rows keep every mean for a later round.

| Rule, on the seeds that failed | Deficit of 90610, 90166, 90875 | Loss of 36 old classes in a round of 4 new ones, seeds 0 to 3 |
| --- | --- | --- |
| None | 22, 20, 19 | 3.0, 2.7, 2.3, 2.2 |
| The plain mean after the step | 22, 14, under 8 | |
| The plain mean with the step 1, and at most twice the errors per competitor that measured classes cause | 18, 10, under 7 | |
| That allowance times (measured classes / 16)² | 6, 11, under 5 | 9.1, 5.5, 8.8, 7.8 |
| **The allowance only below 8 measured classes that the base has learned** | Under 10 | 3.0, 2.7, 2.3, 2.2 |

Against the plain mean, the shift stops where it would cost the simulated balanced accuracy 2 points. Below 8 classes that limit left seed 94666
12 points behind, and gained only 0.04 points on all learned classes in 528 rounds, so it does not apply there. On 16 failing seeds, the accuracy on all classes that the
base or a member has learned rose from 74.2 to 75.3 or more with each of these rules, so the lost protection was not worth its cost.

**Without a base**, nobody has trained such a class's row, but the merge decoded a mean from it. These classes took 5% of the samples after
independent starts, and up to 39%. They now get the mean 0.

**Rejected: a bias with which an undescribed class never wins.** The next round read it as an inherited error of the neighbours, and a round of four
new classes kept 82 instead of 91 on the others. Ignoring new neighbours there gave 90, but doubled the loss in the table's last column.

## A trained base that looked untrained

In seed 93673, the base knew 16 of 24 classes and had 53.5%. Its decoded rows had a cosine below 0.3 with the 11 measured means, so all other
classes got the mean 0, and version 1 had 35.0 against the plain mean's 47.5. Yet the base classified 6 of those 11 means correctly, which is
now the test. It applied in 3 of 260 other pretrained first rounds.

| The means of classes without samples | Seed 93673 | The other three, change |
| --- | --- | --- |
| From the same regression | 30.3 | -3.3, 0, 0 |
| From a regression on the recognised classes | 42.7 | -1.4, 0, 0 |
| **The rescaled rows, as with fewer than two classes** | 45.8 | -0.3, 0, 0 |

## Single classes

The reference's score compares its error with that of the mean of a member's classes. For one class that error is 0, so the score was
undefined and the class means were predicted. Only "no change" is now compared. Seed 91343 has 89 instead of 61 in round 3.

## Long rows

With small features, a calibrated row is long. Three paths skipped the training scale: a merge without a base, a backbone that SGD had moved by
only 2⁻¹² or that was withheld, and a minority of members that do not scale their logits. A lower threshold on the feature maps failed again on seed 93423,
so the weights now decide whether a backbone is frozen. Shortening a first version fully left the second
21 points underconfident, so that case and the minority keep 16 times the limit. The limit is at least 0.5: at 0.007, a member's loss hardly saw its labels.

## A withheld backbone

If one or two members change a hidden layer, their plain mean shows each the other's change, which promise 7 forbids. The property's plain mean
therefore keeps the base's value in such a tensor. It still includes single rows that the merge withholds, so it is slightly stricter than necessary.

## Results

Each range was run once, before any change that it led to. Most of the later changes are in the outlier stage and for late inputs.

| Seeds | Rounds over 10 points below the plain mean | Federations with a rejection |
| --- | --- | --- |
| 120000 to 120199 | 1 of 800, from a discount | 0 |
| 93000 to 94999 | 9 of 7,999 | 1 |
| 121000 to 121199, after all fixes | 0 of 800 | 0 |
| 122000 to 122999, after all fixes | 2 of 3,996, and 8 more against the mean with withheld layers | 0 |

At that rate, about two of three ranges of 200 seeds have no violation. Seed 122958 also showed a division by zero, where most neighbouring classes had equal trained rows.
On seed 122510, two of four members hardly moved, so their scores were -183 and -1,980 and vetoed the reference: 42 instead of 94. Such inputs are now left out of the
median, which changed one other seed from 122000 to 122599, by up to 1 point for the better.

| Then open: seed, round | Version, plain mean | Cause |
| --- | --- | --- |
| 94726, 1; 122171, 2 | 49, 59; 55, 68 | Unstocked classes still take samples; without them the versions have 74 and 72. |
| 94001, 4 | 11, 22 | Every unit of the first layer is saturated. |
| 91283, 2 and 3 | A rejection | Unclipped SGD diverges against rows of 16 times the limit. |

## A second pass

I stored the inputs of 585 federations (seeds 130000 on, and the open ones), and replayed single merges with each option.

### The simulation overstated the plain mean's errors

The bound above allowed classes without samples all of the discriminant's simulated lead over the plain mean. The samples come from the Gaussians to which
the discriminant was fitted, with an inflated covariance, so most of that lead was not real. The plain mean's simulated and true errors were 49 and 41 on seed 94726,
47 and 32 on 122171, and 55 and 46 on 130444. The bound was thus inactive where it was needed. Where it was active, its 2 points took protection from an absent member.

| Allowed cost, on 142 first and second rounds from a pretrained base | Stocked classes | All learned classes | Over 5, over 10 points below the plain mean |
| --- | --- | --- | --- |
| The three rules above | 79.1 | 78.2 | 5, 3 |
| The same, with [the better means](absent-classes.md#where-the-loss-arises); so are all later rows | 79.2 | 78.8 | 6, 4 |
| No bound | 78.9 | 78.7 | 7, 5 |
| 5 points, plus what those classes take from the plain mean | 79.9 | 78.9 | 2, 0 |
| 5 points, plus a third of the lead | 79.7 | 78.8 | 1, 0 |
| **5 points, plus a quarter of the lead** | 79.9 | 78.9 | 0, 0 |

That one rule replaces the limit by balanced accuracy and the rule for fewer than 8 classes. On 174 new federations of this kind, one round was 10.6 points behind, with four
measured classes. The 5 points therefore shrink below 16 measured classes, which gave it 7.5, and the stocked classes 0.5 more on average at no cost to all learned ones.

### Two directions held nearly all of the variance

On seed 94242, the features' covariance had the eigenvalues 1.7 and 0.8, and then 0.02 and less. A damping of 0.03 times the mean erased the directions that separate the classes.

| Damping | 94242, round 2 | 41 poor rounds | 260 others | `catalog-hard-absent` 2 | `catalog-small` 2 | `synthetic-mlp` 2 | `shelf-resnet` 1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.03 of the mean variance | 45 | 61.6 | 79.6 | 69.6 | 90.2 | 81.3 | 53.6 |
| 0.005 | 57 | 62.6 | 79.7 | 68.5 | 90.5 | 82.7 | 52.5 |
| 0.06 of the median Cholesky pivot | 59 | 63.1 | 79.7 | 69.5 | 90.5 | 82.8 | 53.1 |
| **0.1 of it** | 59 | 63.0 | 79.7 | 69.6 | 90.3 | 82.6 | 53.3 |

Version 2 of that seed is now above the plain mean, but still 18 points below version 1. It costs one more factorisation per covariance.

### Discounts

Of about 10,000 honest updates, 343 had a factor of at most ¼. Only 5 came from the 2,623 updates of `Member` with the peers' optimizer, a usual length and no single-class peer.
Without the discount by distance, 146 remained, and those 286 rounds gained 0.2 points: 11 gained over 3 and 8 lost as much. That does not pay for the accidents that it bounds, so it stays.

Two suspicions did suppress the only member that learned, in every round. On seed 135254, SGD at 0.01 was a *high rate* beside Adam at 0.001 with 5 to 8 steps: round 4 has 78 without that
suspicion, instead of 53. On 135231, the weight decay of ten times the steps was *another start*: 50 instead of 44. Among about 290 stored rounds with a discount, including these, the two exceptions raised eight by 1 to 25 points and lowered one by 2.
I then limited the first to over 6.25 times the median rate, because no gain should excuse a tripled one.

### Rejected: a small step if most members' own models collapse

With nearly constant features, training can destroy the members' accuracy without moving far, and the predicted means then miss by many deviations. Seed 130315 falls from 87 to 16, like its plain mean.
The step 2⁻¹⁰ gave it 67 and 29 such rounds 2.4 points, two of them over 3 less. But lagging running statistics look the same, and the step would then stop an honest federation for good.
Rows of 4 or 2 times the limit, instead of 16, did not help seed 91283 in round 2 (47 and 54 against 54), and cost seed 94242 9 points in round 4.

### Results of the second pass

| Seeds | Rounds over 10 points below the plain mean | Rejections | Rounds that depend on the unit order |
| --- | --- | --- | --- |
| 135000 to 135399, before the changes to the discounts and to D | 3 of 1,600, which were 10 to 12 points behind before this pass too | 0 | 23 |
| 140000 to 140199, after all changes | 0 of 800 | 0 | 15 |

The last column has not improved on new seeds, although [its repaired causes](auditable-objective.md#j-preferred-the-unaligned-order-for-wrong-reasons) were real: it was 15 of 800 before.
Of those 15 rounds, six start from tiny weights, four from independent ones, and five, which I did not examine, from a default initialisation.

Weighting an input's covariance by its number of classes, up to 4 or 16, changed 75 rounds with members of at most three classes by 0.1 points on average, and did not help seed 135107.

Seed 135107 stays open. Its only member with several classes is late, and the mapped statistics give 50 on a backbone that allows 73. Seed 91283 no longer has a rejection, but falls from 66 to 31 in round 4.
