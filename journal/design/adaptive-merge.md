# Algorithm 2: a merge whose strength follows its inputs

**Problem.** Algorithm 1's constants were fitted to small networks trained from scratch for four rounds. On a
pretrained ResNet-18 with 200 look-alike classes it reached 58.6 in round 4, below the plain mean of its own inputs. On
the small tasks SCAFFOLD with the recipe passed it in the sixth round.

**Method.** A PyTorch prototype of the whole pipeline, on tuning seeds 0 to 3, then the product. Each figure is one run
unless stated; runs that differ only in their random draws differ by about 1 point. No GPU was available, so the
pretrained task got ten whole runs of four rounds. *Small pretrained* is the same model with 100 classes, 6 members and
120 steps. The MLP of the prototype has 20 members. docs/reference/accuracy.md has the product's figures on the reporting seeds.
`experiments/adaptive-merge/` has the rejected changes to local training, rewritten against
the benchmark; they do not repeat these figures exactly.

## How much is there to gain?

With the same members but shuffled data, so without any skew, the prototype reaches 90.5 on the ResNet, 75.7 on the ViT
and 84.8 on the MLP in round 4. Pooled training has 95.8, 90.5 and 90.5. So half of the gap has nothing to do with skew:
each member fits its few samples, and then stops learning. Halving SCAFFOLD's gap on the ViT needs 72, which is nearly the
result without skew.

## The pooled classifier

One merge of stored members, on the pretrained task, rounds 1 to 4:

| Classifier | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Kronecker solution alone | 13.0 | 34.6 | 52.4 | 65.2 |
| Discriminant with weight 10, five-sample floor | 13.4 | 44.5 | 61.4 | 70.4 |
| Without the floor | 16.4 | 46.9 | 66.4 | 74.9 |
| With shrunk means | 16.9 | 50.5 | 70.3 | 78.3 |
| The same, with noise on means of fewer than five samples | 16.7 | 49.2 | 68.7 | 77.6 |
| Shrunk, covariance of rank 32 | 15.0 | 48.2 | 68.5 | 76.9 |
| Shrunk, on the merged model's true features | 31.4 | 56.9 | 72.8 | 79.9 |

- **Rare classes.** Noise of variance 5/n² - 1/n makes the squared correlation between a mean and one of its images 1/5,
  as for five images. It costs 1 point where the floor costs 8. On `large-catalog`, where a member has about four images
  of a class, it costs 17.5 points in round 1 (75.4 against 92.9, seed 100). I found that late, because I had compared
  settings on that task only with the noise on. No estimate from one member can do much better: there, a class's mean
  and its image are the same vector. Only a sum over members that the operator cannot take apart would hide it.
- **Shrinkage** by 4/n was best here, although theory says 1/n. On 20,000 classes 4/n cost 8.5 points against 1/n. With
  200 classes in 256 dimensions, the covariance between classes contains each class's own noise, so the factor now grows
  with features per class.
- No gain: equal norms of the whitened means (+0.2 in round 4), removing each member's mean feature shift (+0.1), and
  subtracting the sampling noise from the scatter between members (within 0.5 in five of six merges, -2.2 in one).

### Its weight

| Weight | Small pretrained, round 5 | MLP, round 10 | ResNet, round 10 |
| --- | --- | --- | --- |
| 12 | 72.2 | 85.8 | 91.4 |
| 12 x the accuracy gain | 66.5 | 87.4 | 91.7 |

I committed the second rule first, and it took the 20,000-class task from 55.3 to 33.9 in round 2. Local training
gained nothing there, because it damaged the classifier, and the rule read that as convergence.

The weight now comes from simulated samples of the pooled statistics. With unit noise the simulation saturates at 99%,
because the statistics come from training images, and chose weights that were 8 points worse than the best. With twice
the noise its accuracies are close to the real ones. A discriminant always wins its own simulation, so the trained
classifier gets a tolerance. In the product:

| Tolerance in points | ResNet, round 4 | Round 12 | MLP of 60 members, round 10 |
| --- | --- | --- | --- |
| 1 | 82.5 | 91.6 | 91.8, and 0.9 below the plain mean |
| 4 | 82.0 | 92.0 | 92.6 |
| 12 (1 - gain)², with the momentum rule below | 80.5 | 91.1 | 92.5 |

The choice is 5 (1 - gain)², and less if there are fewer samples than weights, as on every pretrained task here.

## Dampings and the activation scale

Dampings of 0.6 and 0.15 against 2 and 0.5 gave the ResNet 22.5 against 17.3 in round 1, and 89.9 against 90.1 in round 8;
the MLP had 83.6 against 84.9 in round 8. By round 4 the Kronecker solution scores like the plain mean on every task.
Dividing both by the median accuracy gain covers both ends.

The activation scale gains 9 to 10 points in the ResNet's first round, and changes later rounds by -0.6 to +0.7. It now
applies only while the gain is at least 0.7. The gradient step is gone, and with it a backward pass on every member.

## Momentum and drift correction

Momentum on the difference of two versions also repeats the merge's own corrections. Momentum on the plain mean of the
members' changes gained 2.9 on the MLP and 1.2 on the ResNet in round 8. That mean is also all that SCAFFOLD needs in
weight space, so one published tensor serves both. The earlier failure of drift correction (journal/design/training-recipe.md)
used the merged model for it, whose drifts do not sum to zero.

| Change | Pretrained, round 4 | ResNet, round 8 | MLP, round 8 |
| --- | --- | --- | --- |
| Drift correction in weight space | +1.7 | +2.1 | +2.1 |
| On the gradients instead, which needs a second upload | -10.1 | -0.4 | +0.5 |
| Decay of 0.8 per round | | -0.4 | -0.5 |

A momentum of 1 instead of 0.5 gained 4.8 on the small pretrained task in round 5, and lost 8.5 on the MLP and 1.3 on the
ResNet in round 8. It now follows the accuracy gain. In the product that rule costs the ResNet 0.7 in round 12, and gains
1.7 in round 2.

## Changes to local training

Changes in round 4.

| Idea | ResNet | ViT | MLP | Pretrained |
| --- | --- | --- | --- | --- |
| Margin of 3 on the true class (adopted, at 2) | +2.2 | -1.6 | +0.7 | +1.8 (small, margin 2) |
| Penalty on changes along the pooled input moments | -1.2 | -0.1 | -1.1 | |
| The same with a nearly flat prior and a frozen classifier | -2.8 | -5.1 | -6.1 | |
| Frozen classifier from round 2 | -0.9 | -1.3 | -4.4 | -3.1 |
| Classes weighted by 1/√count | -1.4 | -4.7 | -1.2 | |
| Frozen BatchNorm statistics | | | | -58 |
| Half the classifier's scale | -0.4 | | -2.3 | -3.1 |
| Weights x 0.8 at each start | -0.1 | | -2.9 | |

The margin applies only to models with BatchNorm. On an MLP with four members and a constant learning rate of 0.1, the
rate that suits FedAvg, it took round 4 from 81.8 to 71.5; no other part of the recipe cost as much. SCAFFOLD has 86.6
there, so such a model still needs a lower rate with fedmerge: at 0.02 it reaches 85.0.

My strongest guess was the third row: full negatives against a frozen classifier, with the shortcut of a shared feature
shift made expensive. It was the worst. A classifier scale of 1.5 gained 2.4 on the small pretrained task, but 1.3
compounds over rounds and took the MLP from 85.8 to 75.5.

## Late and carried inputs

Accuracy on the classes that three absent members hold almost alone, in round 4 of the pretrained task; 71.1 with them:

| Their class statistics | None | As they are | Shifted | Mapped by ridge regression | Instead, the base's rows mapped |
| --- | --- | --- | --- | --- | --- |
| | 31.1 | 42.2 | 48.3 | 59.4 | 37.2 |

A mapped mean has an error, so its class loses samples to its neighbours. Adding a quarter of the squared leave-one-out
error to the bias looked right in single merges. In whole runs of `absent-members`, where a member shares only about ten
classes with the others, it made versions fall from 43 to 24: one stale class took its neighbours' samples. The bias now
stops at a fraction of the usual margin between neighbours. Four merges of rounds 3 and 4:

| Margin left to the neighbour | All classes | Change of the absent members' own classes |
| --- | --- | --- |
| 0.55 | 58.5 | -11.0 |
| 0.3 | 58.3 | -1.0 |
| 0 | 56.6 | +11.1 |

The choice is 0.2. In round 2 the features change so much that the own classes still lose 15 to 30 points.

For the weights, the old update as it is, the base, and the base plus half of the old change were within 1 point of each
other in most merges; the whole change of a member three versions behind cost 3. The step 1 / (1 + age) never pulls toward
an old model. A late member's classes gain little through the merge, because their statistics are in old features.

## A learning rate that is too high for everyone

On the MLP of 60 members, SCAFFOLD loses 3 points at twice its best rate (0.4). fedmerge falls from 40 to 3 in four rounds.
Without momentum it stays near 40; without the activation scale it still falls. With ten times the dampings too, it reaches
76.2 in round 4. Probably the members' changes are then mostly noise, which the Kronecker solution adds up where a mean would cancel
it, and the accuracy gain cannot tell that from progress.

## Next

- Raise the dampings when the members' changes are large against the base and do not agree.
- `shelf-resnet` ends behind SCAFFOLD. A late momentum of 0.5 instead of 0.375 gained 0.7 there, and proportional shares
  0.1 to 0.4 in round 4.
- The oracle discriminant is 7 to 12 points above the product in rounds 2 to 4 of `absent-members`. A better prediction of
  the merged features is the largest known gain.
- On 20,000 classes the published classifier has 3% of its calibrated scale, and AdamW's steps destroy it.
- Derive the momentum from the direction of successive mean steps instead of the gain.
