# One outlier stage

**Problem.** Algorithm 2 had five mechanisms with 39 named constants: screening before the seal, the overflow's cause,
influence bounds, a discount per layer by energy, and a filter for buffers. They rejected an honest member with ten
times the epochs, and published four updates that were all multiplied by 10⁶. Algorithm 3 has one stage with 10
parameters, after a first design with 15. [docs/internals/influence.md](../../docs/internals/influence.md) has its rules and figures.
[A later fix](../bugs/k81-honest-members-rejected.md) turned most of the rejections below into discounts.

## Functional evidence does not tell long training from a wrong rate

My first guess was that it would. `catalog-small`, seed 0, round 1, the largest member, merged by algorithm 2 with every
factor at 1. The loss is that on the member's own samples, and the cost is against the merge without the member.

| The member | Change, in base norms | Own loss | Loss midway to the base | Cost in points |
| --- | --- | --- | --- | --- |
| Honest | 1.27 | 0.16 | 0.48 | +1.9 |
| Ten times the steps | 2.44 | 0.06 | 0.20 | -6.1 |
| Rate x 3 | 2.55 | 0.15 | 0.30 | -8.9 |
| Rate x 10 | 5.95 | 0.18 | 0.28 | -6.5 |

The other members' own losses spanned 0.13 to 0.52. On `shelf-resnet` and `synthetic-mlp`, a rate x 3 or x 5 even had a
lower own loss than honest training. So a wrong rate fits its own data well, and the harm follows the distance. The
update now states the two facts that distinguish the cases: its step count and its mean learning rate. Ten times the
steps moved 1.1 to 2.2 times as far, and three times the rate 1.8 to 4.0 times.

Two kinds of functional evidence did work. The accuracy gain identifies a member with new classes. The base's exact
class means identify a label order, now also in round 1: on the catalog the conflict is 0.00 to 0.01 among honest
members, and 0.98 to 1.01 for reversed labels.

## A discount leaks, so the stage rejects early

Cost in points at a forced factor, among all members, with algorithm 3 on seed 0:

| Rate x 5 | 1 | ¼ | 1/16 | 1/256 |
| --- | --- | --- | --- | --- |
| `synthetic-mlp`, round 1 | -25.6 | -17.1 | -9.6 | -3.2 |
| `catalog-small`, round 1, a small member | -34.3 | -16.1 | -3.2 | -0.2 |
| `shelf-vit`, round 4 | -41.6 | -25.0 | -2.2 | +0.1 |

Algorithm 2 answered this with further rules for inputs below ¼. Rejecting at twice the limit instead of four times
needs none. I did not build step clipping: a clipped input's running statistics, factors and feature map would describe
other weights.

## Wrong rules, and what showed them

| First rule | Failure | Now |
| --- | --- | --- |
| Activations may be 30 times the median | Honest members differed 30.5-fold in a nearly dead layer | The median counts as at least 1 |
| One median change for the whole model | Members that freeze a layer would reject those that train it | A median per layer, over the inputs that changed it |
| Any input that keeps the base is the reference | One such input rejected a majority that did not keep it | An input is unrelated only if most are related |
| Equal steps and 2.5 times the median change mean an accident | 11 of about 5,700 honest updates of the scenario test were rejected, after a missed round or beside late peers | At the median rate, only a discount up to 5 times |
| Random weights are far from the base | On the catalog they passed in round 1, and cost up to 13.5 | Relation is measured on matrices, without the normalisation gains, and a far lower accuracy gain rejects |
| A label conflict above 0.4 rejects | On a random ViT, one honest member's lighting gave 0.44 | The others' median conflict is added |

Seeds 100 to 103 were meant for the report, and showed the fifth row. Seed 105 of the report showed the last one. After
that change I repeated the ViT's round 1 and the small tasks' label orders, with the same costs, and ran 12 further honest
first rounds without a discount.

## Second design: discount by distance, reject on evidence

The first design lost 2.3 points among three inputs and up to 11.4 in round 1, and published a round in which everyone
diverged. I saved the updates of six tasks on seed 0, and tried the rules on those.

**Class statistics do not show a wrong rate.** I expected the feature map to expose damaged features. `catalog-small`, round
4, with `experiments/outlier-stage/class_separation.py`:

| The member | Change | Separation of its classes, over the base's | Unexplained variance | Cost among three, at factor 1 and ¼ |
| --- | --- | --- | --- | --- |
| Honest | 0.17 to 0.20 | 0.93 to 0.98 | 1% | |
| Ten times the steps | 0.36 | 1.01 | 2.2% | +0.8, +0.8 |
| Rate x 3 | 0.41 | 0.98 | 1.7% | -2.8, -1.5 |
| Rate x 5, a small member | 0.55 | 0.97 | 2.1% | -3.8, -0.8 |
| From version 0 | 0.99 | 1.12 | 17% | -14.3, -6.1 |

Each model is sound alone, and only their mean is not. The merge's own prediction of its separation fails too: it was 0.70
of the base's for an honest round of `shelf-resnet`, and 0.79 for a round of the catalog that lost 22 points. Scaling a
discounted input's class residuals by its factor gained up to 3.7 points in the MLP's round 1, lost up to 4.9 on the catalog,
and left the worst case at -28.

So no discount protects three inputs, and the distance cannot decide. But the declared rate can: at 2.5 times the median
rate, any change above the limit is now rejected. That let the rejection by distance alone move out to 10 times the limit.

**Another start** passed on `catalog-hard`, where training still moves 0.6 base norms in round 4: a start from version 0
was 1.7 times the median, and cost 10.7 among three. Its base scale was 0.09 against 1.01. Weight decay also lowers the
scale, to 0.73 after ten times the steps, so a step count excuses it.

**Everyone diverges.** At ten times the rate, round 4 lost 22 to 57 points. I expected negative accuracy gains, but on the
catalog and the ResNet they stayed at +0.08. What five tasks shared was a change of 1.3 to 2.8 base norms; the median of
honest rounds at three times the best rate reached 0.87 in round 2. Round 1 moves further, so the rule needs a trained base,
and the least value of the overconfidence curve bounds the base's accuracy. The pretrained ResNet moved only 0.46, with a gain
of -0.23, so a gain below -0.2 counts too. On reporting seed 106 one of three such inputs stayed within the limits and was
merged alone. Inputs that resemble the diverged majority have been rejected with it since.

**The growth rule stalled honest rounds, and was removed.** It refused 7 of 11 rounds at ten times the rate. But it also refused
all 12 honest updates of round 2 on `catalog-hard` at three times the best rate (gains of 0.16 to 0.28), and the same six
honest members about 75 times in seed 274 of the scenario test. One more constant would have excused each case. A wrong
refusal repeats for ever, while the members' reports withdraw a wrongly published version, so only a negative gain counts now.
`experiments/outlier-stage/growth_rule.patch` has the rule.

**Labels.** All triples of honest members on two random bases showed 16 false rejections in 728, because the pooled means of
two peers contain the difference of their offsets. These are the faulty members found among three in round 1, and the triples
in which an honest one was rejected:

| Statistic | MLP, of 55 | ViT, of 55 | Pretrained ResNet, of 21 | Honest rejections, four tasks |
| --- | --- | --- | --- | --- |
| Against the pooled peers, less twice the noise | 2 | 8 | | 20 on three |
| Summed over pairs, less twice the noise | 1 | 1 | 0 | 0 |
| Summed over pairs, as a share of the noise-free signal | 52 | 26 | 2 | 5 |
| The same after whitening | 50 | 0 | 3 | 4 |
| The median pair, at a limit of 0.3 | 36 | 9 | 0 | 0 |
| **The sum, and the sum without any one peer**, at 0.3 | 54 | 16 | 3 | 3 |

I took the last row with the limit ⅓, because on trained bases the median pair found only 104 of 165, against 125. On
`catalog-hard` a member shared tested classes with only one peer, and its label order cost 30 points in round 4. A trained
base now decides such a pair.

**Without a step count** the first design rejected 34 of 2,999 honest updates of `benchmarks.honest_members` (seeds 0 to 74,
schedules removed), because ten times the steps moved up to 8 times as far with no larger gain. Rejecting only among the
three most typical inputs gives 10. On seed 0, a wrong rate then costs up to 1.7 points in round 4 and 4.6 in round 1, and
up to 19 among three. That benchmark also refused one whole round, rightly: a fault in the classifier's scale, since fixed,
had given every member an accuracy of 0.

**Not solved.** An untrained base separates few samples too poorly to show a label order. A round at ten times the rate can
stay just below the growth limit, which I did not lower: honest members at three times the best rate grew the base 1.46-fold.
