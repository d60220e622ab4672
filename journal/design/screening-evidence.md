# Screening by tests with a known error, instead of thresholds

**Problem.** Eight wrong answers of the [outlier stage](outlier-stage.md) had `xfail` tests or none. Each earlier fix had moved a threshold, and
traded one of them for another. I saved the updates of 164 federations of `tests/properties` (seeds 60000 to 60159, and 5049, 5058, 5116 and 31397):
656 rounds with 2,815 updates. On 80 of them, one member also trained rounds 1 and 3 with four times its rate, with inverted or shuffled input
features, and with shifted or permuted labels. All figures here are from those, so they are tuning figures.
[docs/internals/influence.md](../../docs/internals/influence.md) has the rules, and figures from other seeds.

## Does an input contain its base?

A fixed cosine of 0.37 decided that. It rejected a decayed base at 0.13, which is 9 standard deviations above chance in the stored unit order. And it
accepted unrelated weights, to which alignment gave a base scale of 0.4. The fault was to mix both orders in one number.

`relation.py` has one bound for both: the best of P orders of independent weights stays below σ √(9 + 2 ln P), and the stored order has P = 1. It needs
no peer, so it also works beside late inputs without a base, and no longer depends on the inputs' order. It replaced the cosine, a special
case for a lone classifier, the formula for another start's excess, and that formula's limit of 6.25 base norms.

| Wrong guess | What showed it | Now |
| --- | --- | --- |
| Significance is enough | Reasoning only: with 10⁸ weights, any common structure of trained weights is significant | Also a cosine of 0.1 |
| No significant base means another start | An honest linear model of seed 60091 moved 2.3 base norms, where 3 σ is half the base | The base must have been visible |
| Each input can be judged alone | Reasoning only: if all are unrelated, those just too large for the test keep the base scale that alignment gave them, and look typical | Only a significant base counts as kept |
| The SDK should report a digest of its start | Not built. `Member` loads the base itself, and adds momentum to it. The mistake is made by code that cannot report it. | |

## The limit of the change

The change in points, summed over the rounds, and the number of honest updates with a factor of ¼ or less. "Unreported" has three inputs without
a step count or a rate, one of them at four times its rate.

| Variant, each by itself | Honest, 656 rounds | Strongly discounted | Rate x 4, 145 rounds | Unreported, 145 rounds |
| --- | --- | --- | --- | --- |
| Before | 0 | 87 | 0 | 0 |
| No discount at all | +44, worst round -27 | 0 | +64, worst -6 | +19, worst -9 |
| **No least factor among three inputs** | -0.5 | 87 | -0.8 | -12, worst -2.5 |
| A least factor only with a reported rate | +0.7 | 87 | -0.9 | -12 |
| **The median weighted by the gain** | +19 | 84 | 0 | -0.7 |
| The last but two, the last, a steeper discount without a rate, and a limit of 1.5 | +52 | 59 | +10 | -9, worst -9 |

On these small tasks, four times the rate is often the better rate, so they show what a discount costs, not what it protects. The limit stayed 1.25,
because on the benchmark's tasks a harmful tripled rate [moves as little as 1.8 times as far](outlier-stage.md).

The least factor existed to hide the other two inputs, which rounding now does, so it is deleted. That alone left 9% of a tripled change
in the merged weights even at the factor 1/64, where the share explains 3%. So an input without a schedule gets the discount of a high rate above twice its limit.

Seed 60088 lost 18 points to discounts, because two late inputs entered the median with the half of their change that the merge applies. They now count in full.

**No rule can leave every honest input undiscounted.** Another optimizer or ten times the steps gives the same update as a wrong rate, and does the same harm
to the mean. Of the 72 honest rounds with a strong discount, the discount cost 0.5 points on average, from -18 to +27, before these changes.

### What the remaining strong discounts cost

On 1,600 rounds of seeds from 91000, 246 of 6,950 honest updates had a factor of ¼ or less. I merged each round again with that one factor at ½.

| Cause of the discount | Updates | Mean change in points | Worst, best |
| --- | --- | --- | --- |
| A large change of a member with a single class | 54 | -0.3 | -5, +1 |
| A rate of 2.5 to 25 times the median | 34 | +0.4 | -1, +5 |
| Weight decay that looks like another start | 56 | +0.3 | -3, +5 |
| A large change without a reported rate | 48 | +1.0 | 0, +18 |
| **A large change with a usual rate and at least the median gain** | 21 | +2.6 | 0, +13 |

The first row's discount is right, and the next three have the same evidence as an accident. The last has none: its peers hardly moved. Such an input now keeps ½
if its rate is at most the median. On 1,200 rounds of seeds 93000 to 93299, that lowered the count from 177 to 157 of 5,155, and changed 20 rounds by +0.2 points
on average, from -2.3 to +4.1. So most of the tuning gain came from one seed, and 3.0% of honest updates remain strongly discounted.

## One statistic times 8

I scaled each statistic of one member in 8 federations. Only class means (up to 25 points), feature maps (12), running means (23) and, with diagonal importance,
running variances (7) did harm. They passed because a magnitude below 1 was never unusual, and because a discounted input's exclusive classes keep their means.

| Measure, over the round's median | Honest: 99%, largest | Times 8: median | Chosen |
| --- | --- | --- | --- |
| Length of the class means | 1.27, 1.97 | 8 | Ignore the statistics above 4 |
| The move that the feature map predicts, at least one deviation | 2.7, 489 | 2.7 | Yes, on a trained base and with the change as an allowance |
| Running means, at least half a deviation | 1.75, 5.6 | 6.8 | Yes |
| Running variances | 2.3, 7.0 | 8 | Yes |
| The map of the mean feature against the classifier's Kronecker input mean, in deviations; absolute | 0.18, 0.48 | 1.4 | No: it is the sharpest, but diagonal updates lack it |

The first version tested the move on every base, and gave the three learners of seed 5058 factors down to 2⁻²⁰. Members with a single class caused other
false discounts, and are exempt. In a second sweep of 16 federations, the remaining losses of over 5 points were in one of four single-class members, where dropping
any member moves the accuracy by as much. One map cost 5 points without a discount.

## Unfamiliar images

[The earlier attempt](../bugs/label-conflict-loses-exclusive-classes.md) kept the exclusive classes of every conflicting input, also with wrong labels. The missing
condition was a base on which wrong labels would have shown. With a conflict above ⅔, these inputs had a median ratio above ½ between the squared distances
to the nearest and the second nearest class:

| The peers' base accuracy | Inverted or shuffled features | Wrong labels |
| --- | --- | --- |
| Above 0.4 | 100 of 106 | 9 of 108 |
| Below | 68 of 71 | 15 of 69 |

So only the first row counts as unfamiliar. Such an input keeps ¼, and a view hides its other classes from the classifier. Against ignoring it, the accuracy on ordinary
test images changed by 0.0 points on average in 101 such rounds (worst -6.7), and by +0.2 in the 12 with wrong labels (worst -5.8).

**The rest is undecidable.** A member with wrong labels whose true classes nobody else holds has the same images, labels and statistics as one whose products
look different. Learning its exclusive classes is right for the second. For the first it renames products that the model would not know otherwise, as any member
without shared classes can.

## Inputs that are 255 times smaller

[The reported scale](input-scale.md) is missing in updates of a `loss_function` or an earlier SDK. The first layer's Kronecker factor has the same information, and
weight decay cannot shrink it. That note dismissed it because diagonal updates and frozen layers lack it. But neither folds a BatchNorm, which I take to be the cause of the
harm. It only discounts, because a hand-written spec may list another layer first.

## The running statistics of the only undiscounted input

They cannot be mixed with the base's, which fit other weights. They are rounded to about their change, but to at most half a deviation, or half the variance.
With Kronecker importance that was not enough: the published mean is predicted from the uploaded input means, which are exact. With fewer than three similar shares it is
rounded too, and β compensates, so the function in eval mode is the same.

## Honest rejections on new seeds

Seeds 70000 to 70199 were meant for the report, and two had rejections.

In round 2 of seed 70092, all three members fell from 80% to about 20% on their own samples, at a change of 0.63 base norms, and the round was refused as diverged.
But only their classifiers were poor. Merged with the step ¼, the versions scored 84.0, 85.4 and 84.9 after 83.7. A refusal would have repeated for ever. So a majority
is rejected only if it also replaced the base, at the 0.8 base norms that a single input needs. Below that, the step bounds it.

In seed 70095, one member's training did diverge: it moved 2.2 base norms, and fell from about 76% to 0% on its own samples. That rejection stays.

Of the 3,380 updates of those seeds, 123 had a factor of ¼ or less, the five rejected ones included. That is 3.6%, against 2.7% on the tuning seeds. I did not run the earlier rules on them.

In round 4 of `benchmarks.accidents` on seed 106, a reversed label order counted as unfamiliar images in three of four merges, far more often than on the small federations.
It cost at most 0.9 points, because the shared classes are hidden either way. Classes that only that member holds, and that are new to the base, are then learned under the wrong names.

## A single class among three inputs

A discount of 2⁻⁷ to 2⁻¹¹ removed a member's only class: seed 120037 had 55 against a plain mean of 67, and 93879 had 55 against 86. Two peers give no typical change for one class.
So such an input with a positive gain is only clipped to its limit, which gives 75 and 83. Wider rules, on 6,500 stored rounds from seed 93000 on, in points:

| Clipped inputs with a positive gain | Changed rounds | Mean | Worst |
| --- | --- | --- | --- |
| Any with a single class | 135 | +0.2 | -15.2 |
| Any in a round of three | 287 | +0.4 | -8.8 |
| All | 577 | +0.3 | -27.6 |

The chosen rule is the intersection of the first two, and was chosen on these rounds. The second alone would also keep an accidental learning rate, which was not measured.

Seed 93788 had single classes too, but no discount. Each member's BatchNorm had subtracted its class's mean, and the solver and the activation scale reproduced that for all classes.
Without the solver's offset, its round 2 has 68 instead of 66, and without both 74, against a plain mean of 77. On 202 such rounds, that gains 0.3 points on average, and from -3.9 to 8.9.
With two or three classes per member, dropping the offset gained nothing.
