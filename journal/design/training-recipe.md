# The training recipe

**Problem.** After four rounds the Kronecker merge was 7 to 26 points below pooled training. How much of that can a
member remove in its own training loop, with nothing but the published models?

**Method.** `python -m experiments.training_recipe` changes one thing at a time against the first recipe: logit
adjustment, label smoothing 0.02, clipping at norm 2 and round momentum 0.5. Tuning seed 0, shared start, balanced
accuracy after round 4. Learning rates 0.05, 0.02, 0.05 and 0.04, the best for that recipe. These runs used the first
Kronecker merge (activation scale and pooled classifier, no later correction). A change in rounding alone moved a
run by 0.3 points, and differences under about 1.5 points did not survive a change of seed.

## The parts of the recipe

| Change | MLP | CNN | ResNet | ViT |
| --- | --- | --- | --- | --- |
| First recipe (accuracy) | 83.1 | 80.0 | 78.8 | 62.4 |
| No round momentum | +0.7 | +1.0 | -1.9 | -6.8 |
| Round momentum 0.9 | -16.9 | -0.2 | -0.3 | -1.2 |
| No momentum on the classifier | +1.9 | +0.6 | -0.5 | -3.1 |
| The same, with momentum 0.9 | -0.7 | +0.8 | -2.2 | -1.2 |
| No label smoothing | 0.0 (-4.9 in round 1) | -0.4 | -0.4 | -2.4 |
| Label smoothing 0.1 | +1.4 | +0.1 | -1.8 | -2.6 |
| No clipping | 0.0 | +1.3 | +0.1 | -0.1 |
| Clipping at 0.7, twice the learning rate | -1.3 | +0.2 | 0.0 | -4.3 |

Momentum helps the models that are far from converged and slightly hurts the others; 0.9 overshoots. Clipping gains
nothing at a tuned learning rate. It stays because untuned rates diverge without it: the unclipped MLP became
non-finite at 0.4, and unclipped FedAvg with frozen statistics on the pretrained ResNet at 0.004.

## New ideas

| Idea | Reason to try it | MLP | CNN | ResNet | ViT |
| --- | --- | --- | --- | --- | --- |
| Drift correction: subtract half of the accumulated w_k - θ during the next round | SCAFFOLD's control variates gain 5 to 11 points over FedAvg, and this form needs no extra upload | -13.7 | -1.3 | -0.9 | +0.1 |
| Log prior x 0.5 after round 1 | Logit adjustment removes the gradient against absent classes, which seemed useful late | -0.1 | -0.4 | -0.9 | -2.6 |
| Log prior x 1.5 after round 1 | The opposite | +0.4 | +0.6 | +1.2 | +1.0 |
| Prior offset 0.1 in place of 1 | The same, for absent classes only | +0.5 | +0.2 | +0.4 | +0.4 |
| Sample classes by √count | Rare classes get more steps | -1.7 | +1.5 | +0.7 | +0.6 |
| Classifier learning rate x 0.1 | Members then share one target geometry | -0.5 | +0.5 | -1.2 | -5.7 |
| Classifier learning rate x 3 | The opposite | -1.5 | +0.7 | -0.2 | -0.8 |
| Pull features toward their classifier row | Tighter classes suit the pooled classifier | -5.6 | -1.5 | -1.0 | -7.9 |
| Decorrelate features | Few classes collapse the feature space | -2.0 | -3.0 | -1.4 | +1.6 |
| Distil the published model on differences of inputs | Protects absent classes without their data | | +1.2 | -4.9 | |
| Mixup, 0.4 | Members memorise their small sets | +0.5 | -2.0 | -1.4 | -2.4 |
| Weight decay 0.003 | The same | +2.6 | +0.7 | -0.4 | -3.7 |
| Learning rate x 1.5, then x 0.7 per round | Smaller conflicts late | -0.6 | +0.5 | -1.3 | -1.3 |
| AdamW at 0.003 | | -0.7 | -3.1 | -1.8 | +1.0 |
| Orthogonalised steps (Muon) at 0.03 | Spreads the update over the directions that the Kronecker merge separates | +0.7 | +0.5 | +2.1 | +3.6 |
| The same at 0.012 | | +2.4 | +1.1 | -0.1 | -4.0 |
| Frozen BatchNorm statistics from round 2 | Skewed batches have other statistics than the published model | | -1.9 | -7.7 | |
| The same from round 3 | | | +0.7 | -2.8 | |
| The same from round 2, learning rate x 0.4 | | | -0.3 | -3.1 | |

The log prior x 1.5 was the only change of the loss that gained on all four tasks, so it ran on seeds 1 and 2: +0.1,
-0.3, +0.9 and +1.3; x 2.5 gave -1.2, -2.1, +0.9 and -0.5; x 1.5 with √count sampling -1.4, -0.5, -0.8 and -1.8.
That is not worth a constant and a round counter in every member's loop.

Drift correction was my strongest guess and the worst result. A likely cause, not tested: FedAvg makes the drifts
w_k - θ sum to zero, so the corrections cancel. An importance-weighted merge does not, so together they push every
member in one direction, like a second momentum, and the MLP fails as it does with momentum 0.9.

Muon is the one real gain. It is an optimizer, which members choose themselves, and it may help the baselines and
pooled training as well, so the recipe and the benchmark leave it out.

### Rebasing BatchNorm

In training mode a BatchNorm subtracts the member's own batch mean, so a member with two classes does not start from
the published function at all. Freezing the statistics fixes that but loses the conditioning of BatchNorm. Rebasing
keeps both: measure the member's moments (μ_k, σ_k) under the published model, and set γ ← γ σ_k / σ and
β ← β + γ (μ_k - μ) / σ. Training mode then reproduces the published function, and the Kronecker merge, which folds
BatchNorm, does not see the reparametrisation.

| Change | CNN (seeds 0, 1) | ResNet (seeds 0, 1) | Pretrained (seed 0) |
| --- | --- | --- | --- |
| First recipe (accuracy) | 80.6 | 79.0 | 69.5 |
| Rebase from round 2 | +0.5 | +0.2 | +3.9 |
| At half strength | +0.3 | +0.7 | |
| From round 1 | | | -2.9 |
| From round 2, diagonal importance, against diagonal without it | -0.8 | -5.7 | |
| Frozen statistics from round 1 / round 2, learning rate x 0.3 | | | -0.8 / -13.8 |

The pretrained task moves by 5 points from round to round, so one seed proves nothing there.

## Momentum over twelve rounds

With the final merge, momentum 0.25 in place of 0.5 changed round 4 by +0.2, -0.4, -0.7 and -2.5 (MLP, CNN, ResNet,
ViT; seed 0), so 0.5 stayed. The twelve-round runs then showed the CNN falling late. On seeds 1 to 3, round 12 was 82.0
with momentum and 83.7 without, and the largest drops 2.1, 4.7 and 1.9 against 0.0, 1.6 and 0.1. A momentum that
decays, or resets when successive steps point in opposite directions, is the next thing to try.

**Decision.** Keep the first recipe. The remaining gap is in the merge, for which
[merge-accuracy.md](merge-accuracy.md) has the diagnosis with oracle data, and in the number of exchanges.
