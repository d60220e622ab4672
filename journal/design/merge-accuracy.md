# Where the Kronecker merge loses accuracy, and what recovered some of it

Figures are balanced accuracy in % on the tasks of `benchmarks/quality`, from a shared start with the training
recipe unless stated, on tuning seeds 1 to 4. Each is one run. A four-round run moves by about 0.7 points under a
change of rounding, so smaller differences mean nothing. Most ideas ran in a prototype that patched the product;
`experiments/merge-accuracy/` has the oracle and the rejected variants, rewritten against the final code, so they
do not repeat these figures exactly.

The MLP's learning rate is 0.1 in the seed-1 runs before the gradient step's final form, and 0.05 otherwise. Lists
of four changes are in the order MLP / CNN / ResNet / ViT. The starting point had damping 0.15 on both factors, the activation scale, and a classifier halfway to the pooled
discriminant.

| Round 4, seed 1 | MLP | CNN | ResNet | ViT |
| --- | --- | --- | --- | --- |
| Starting point | 81.3 | 81.0 | 79.5 | 67.2 |
| Without the activation scale | 82.2 | 80.6 | 78.7 | 66.5 |
| Without the pooled classifier | 71.2 | 80.4 | 77.3 | 62.7 |
| Pooled training, about | 93 | 87 | 91 | 88 |

## Diagnosis with oracle data

One merged model is repaired in one way with the members' pooled data.

| Repair | ResNet, round 1 | Round 2 | Round 4 | MLP, round 1 | Round 2 | Round 4 |
| --- | --- | --- | --- | --- | --- | --- |
| None | 30.1 | 65.5 | 80.0 | 54.6 | 77.4 | 81.7 |
| Re-estimate BatchNorm statistics | 32.9 | 66.5 | 80.1 | | | |
| Fit the classifier's biases | 36.4 | 68.2 | 81.3 | 59.6 | 78.9 | 82.5 |
| Discriminant on the true features | 51.0 | 72.7 | 84.0 | 76.1 | 78.2 | 77.8 |
| Fine-tune the first layer | 35.7 | 68.3 | 81.4 | 68.8 | 82.6 | 83.8 |
| Fine-tune the best single layer | 55.5 | 74.9 | 84.8 | 73.4 | 84.8 | 86.5 |
| Fine-tune the classifier | 47.2 | 72.8 | 83.9 | 70.9 | 83.5 | 84.8 |

The best layer is in the last block of both networks. There are two different losses:

1. **Early rounds: each layer is merged for the wrong inputs.** The features are good, but later layers expect
   each member's own features.
2. **Late rounds: the rounds stall at a biased point.** On the MLP, round 4 gained 0.6 points, while one
   natural-gradient step of the pooled loss from the round-3 model gained 4.6.

## Adopted

Gains in round 4, each against the row's own control.

| Change | Seed | MLP | CNN | ResNet | ViT |
| --- | --- | --- | --- | --- | --- |
| Input damping 0.15 to 0.4 | 2 | +1.8 | +0.4 | +0.6 | -0.5 |
| Input damping 0.15 to 1 | 2 | +2.8 | +0.2 | +0.5 | -0.5 |
| Gradient step, final form | 1 | +1.3 | +0.4 | +2.1 | +2.2 |
| The same | 3 | +1.1 | +0.9 | +2.5 | +3.0 |
| Damping 0.6, shifted class means, classifier weight 1.5 | 3 | +2.1 | +0.7 | +1.1 | -0.1 |
| All of these, in the product, against the starting point | 3 | +3.3 | +1.2 | +3.2 | +3.8 |

### More damping of the input factor

One-step re-merges showed no effect of the damping between 0.03 and 0.3, so I nearly left it alone. Over four
rounds 0.03 cost the MLP 6 points. Its first two layers move in the same direction every round (cosine 0.9), and
the share of active units in its last hidden layer falls from 0.70 to 0.31 in five rounds. My reading is that the
solve adds up the members' changes in directions that only one of them uses, where a mean would divide them, and
that most of those changes are overfitting. **One-step gains misled me for every idea below; only whole runs count.**

### The gradient step

Each member also uploads the gradient of its loss at the base, at rank 32, in bfloat16. Unlike a sum of weight
changes, the sum of these gradients is free of local drift.

- *Which loss.* The pooled loss needs the global class prior, which no member knows. The member's own adjusted
  loss was as good within 0.3 points in one step; the unadjusted loss was up to 3.4 points worse.
- *Rank.* 32 cost at most 0.4 points against the dense gradient, and 8 up to 1.5.
- *Length.* The raw Kronecker curvature is too small by a factor that varies over 100x between layers and tasks: one
  constant that helped the MLP took the ViT to 7%. The length is therefore a fraction of the members' disagreement √J.
- *The first form failed.* A step of 0.1 √J in every layer, after the activation scale, gained about 1.5 points in
  one step and changed round 4 by +1.8 / -0.6 / -0.6 / -0.9. Half the length gained 1.0 on average over two seeds.
  The final form leaves out the classifier, preconditions with damping 0.03, and comes before the activation scale,
  which removes its effect on each unit's mean. I changed these three together. A length of 0.16 was no better.
- *Cost.* One backward pass on the member, and 1.5% more bytes at width 2048.
- On the pretrained ResNet it changed round 4 by -5.3 and +6.2 on two seeds, before the gain fix below. Its effect
  there is not established.

### Classifier biases from the class means

With 10 members and a pretrained ResNet, fitting only the biases took round 1 from 34 to 64 and round 4 from 62 to
77. Recentring on the true feature mean did little, so the merged biases themselves are wrong. Setting them from the
class means, in closed form, gave +10.4 / +1.5 / +0.8 / +5.0 in one step for rounds 1 to 4, and stayed within 0.7
points on the other tasks. Balancing the classes' predicted probabilities by iteration gained up to 3 more there,
but cost the MLP 2.9 in round 1.

### The gain of an unfolded BatchNorm

The first unfolding predicted the variance from the low-rank moments and solved for γ. The function in eval mode is
right either way, so no test of one merge could see the fault: training normalises by batch statistics, and γ
carried the prediction's error into the next round. The accuracy benchmark found γ 3.7 times too large after three
rounds of the pretrained ResNet. Keeping the members' mean |γ| and solving for the variance took its round 4 from
53.0 / 71.1 / 61.8 to 71.3 / 73.6 / 71.9 in three runs, and changed the other tasks by at most 0.7.

### Weaker constants without a base

From independent starts the class means are those of each member's own features. In round 1 of the CNN, over four
seeds, a classifier weight of 0 / 0.3 / 1 gave 62.9 / 63.1 / 61.7, and 3 with reset biases 58.1; the best member
has 54.7. The MLP gave 34.9 / 36.8 / 37.9. Input damping 0.6 cost 1 to 2 points against 0.15 on the MLP and ResNet.

## Rejected

| Idea | Result |
| --- | --- |
| Extrapolate from the base along low-variance inputs | One step: up to +4. Round 4 with the recipe's momentum: -20.4 / -7.4 / +0.7 / -2.6; without it +0.5 / -1.1 / +2.8 / -0.3 |
| The same along low-curvature outputs | Round 4: -2.3 / -0.5 / +1.8 / -1.1 |
| Anchor each unit's mean to the base, against the MLP's drift | Round 4: +1.0 / -0.9 / -0.5 / -2.0 |
| Shares ∝ √count | Round 4: -0.1 / +0.4 / -0.4 / -0.7 |
| Class features mixed 0.5 / round, instead of 0.25, with shifted means | Round 4: +0.2 / +0.3 / +0.5 / -0.4 |
| Scale the discriminant by logit variance, with shifted means | Round 4: -2.4 / 0.0 / -0.1 / +1.3 |
| Output damping 1 | Round 4: +0.3 / +0.4 / -0.7 / -2.2 |
| Weight A by each sample's gradient norm | One step: within 0.8 |
| Probe without the log prior | One step: -0.3 to -2.7 |
| Regress on features mixed with the base's | One step: -4.7 to +0.5 |
| Full-rank factors | One step: within 1.5 |

## The first round from independent starts

The residual network merges to 17-20, against 35-41 for the best member. The oracle shows what is missing. *Sequential
regression* fits each layer, in order, to map the merged model's features to each member's own pre-activations.

| Inputs of the regression | ResNet, independent, round 1 | Shared, round 1 | Round 2 | Round 4 | MLP, independent, round 1 |
| --- | --- | --- | --- | --- | --- |
| The product then, with no data | 16.6 | 30.1 | 65.5 | 80.0 | 43.4 |
| 128 real samples per member | 48.9 | 49.2 | 69.9 | 80.9 | 63.2 |
| 32 real samples | 38.4 | 40.8 | 67.2 | 79.8 | 50.9 |
| One Gaussian per member and class | 46.1 | 46.1 | 69.0 | 80.3 | 59.3 |
| One Gaussian per member | 36.0 | 37.3 | 64.7 | 80.3 | 44.2 |
| White noise | 9.7 | 14.2 | 48.8 | 75.6 | 37.7 |
| True feature means only | 14.3 | 30.5 | 62.2 | 80.0 | 20.1 |
| A true linear map between channels | 43.7 | 44.0 | 69.3 | 81.3 | 66.8 |

So the target is reachable, but every variant that clearly reaches it gives the operator class-wise image statistics
or more. It also needs an interpreter for the member's network on the server, and makes the layers sequential. It
gains about 1 point in round 4, by when independent starts have caught up on the ResNet (82.9 against 82.2). I did not build it.

Two cheap attempts failed too. Shares ∝ count⁴ gave the ResNet 27.8 and cost the CNN 17 points. Enlarging the
activations by 10% or 25% cost the ResNet 5 and 10.
