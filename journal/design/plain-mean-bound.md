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

| Open: seed, round | Version, plain mean | Cause |
| --- | --- | --- |
| 94726, 1; 122171, 2 | 49, 59; 55, 68 | Unstocked classes still take samples; without them the versions have 74 and 72. |
| 94001, 4 | 11, 22 | Every unit of the first layer is saturated. |
| 91283, 2 and 3 | A rejection | Unclipped SGD diverges against rows of 16 times the limit. |
