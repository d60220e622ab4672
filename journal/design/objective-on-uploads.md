# Limiting the extrapolation by the uploads, and an objective without it

**Problem.** The extrapolation E [overshot converged members](../bugs/extrapolation-overshoots.md), and J could not notice, because
[its targets include E](auditable-objective.md). Promise 5 asks for a J that holds no output of the merge.

## Options

Deployed accuracy after exchange 4, on seed 0, one run each. The mean step's momentum, 0.5 by default, is the part of the next starting point that every released SDK applies.

| Option | `shelf-resnet` | `shelf-vit` | `synthetic-mlp` | `catalog-small` | `small-images-cnn` | Multi-label, seeds 0 and 1 | Embedding |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The whole E | 84.5 | 68.9 | 86.7 | 92.7 | 79.7 | 48.4, 37.1 | 37.1, 41.2 |
| No E | 82.4 | 68.2 | 85.5 | 92.4 | 79.2 | 47.2, 36.0 | 36.7, 40.3 |
| No E, momentum 0.7 | 83.1 | 68.0 | | | | | |
| No E, momentum 0.9 | 82.0 | 67.8 | 84.5 | 92.4 | 79.7 | 38.4, 28.0 | 37.4, 37.8 |
| Without a mean step: the whole E; no E | 82.4; 80.6 | 66.7; 65.5 | | | 78.6; 77.9 | | |
| **As much of E as the uploads admit**, in a prototype | 84.5 | 69.0 | 86.5 | | | 48.4, 37.1 | 37.1, 41.2 |

- **A larger momentum cannot replace E.** It also continues the change along the strong inputs, where members have converged. `synthetic-mlp` was 3.3 points behind after exchange 8.
- **I expected that little of E would fit.** On skewed members, the solver and the activation scale gain so much over the plain mean that most layers take all of it.

## The chosen rule

E is multiplied by t, 0.95 of the value at which J₀(W̄ + ρ X + t E) = J₀(W̄) + P(W̄), and at most 1. J₀ and P hold only the uploads. With H X = B that is a
quadratic in t, which needs one ⟨E, H E⟩. A negative factor, which moves a noisy first layer toward the base, is not limited.

The product, on a seed that served no tuning:

| Seed 100, exchanges 1 to 4 | The whole E | Limited | Mean t |
| --- | --- | --- | --- |
| `catalog-small` | 74.5 / 90.5 / 92.5 / 93.4 | 74.5 / 90.5 / 92.5 / 93.4 | 0.84 |
| `synthetic-mlp` | 72.2 / 82.7 / 85.6 / 87.4 | 72.2 / 82.7 / 85.4 / 87.3 | 0.91 |
| `small-images-vit` | 46.8 / 59.8 / 62.1 / 64.4 | 46.8 / 59.4 / 61.9 / 64.3 | 0.87 |
| `shelf-vit` | 18.7 / 38.7 / 54.1 / 61.5 | 18.7 / 38.7 / 54.1 / 61.8 | 0.97 |

In `small-images-cnn` and the multi-label, embedding and ArcFace tasks, every layer had t = 1, so their models are unchanged. So had `shelf-resnet`.
The detector, with a mean t of 0.86, changed by -4.2 to +2.2 points on seeds 100 to 109: -0.5 on average, with a standard error of 0.7.

A merge of 30 inputs with three layers of width 1,024 took 6.1, 6.8 and 6.9 CPU seconds with the limit, and 6.4, 6.7 and 7.0 without it, in alternating runs.

The rest of E is dropped, and does not go into the next starting point: that cost the classifiers at most 0.2 point in exchange 4.

## The objective

Algorithm 5 has a J that holds no result of the solver, the extrapolation or the classifier's fit. [merge-method.md](../../docs/internals/merge-method.md#the-guard) defines it.

- **The guard accepts.** A solution with t E is not J's minimum, so it is kept whenever it is not above the plain mean.
- **The unit order follows the spread**, J₀ at each order's plain mean. That was the former J's minimum, so the choice is nearly the same. Comparing the candidates' J would favour the shorter E.
- **The base** has the weight 1 - s after a short step, which the manifest records. A noisy first layer, which moves toward the base, gives it 2 q - 1 more; an auditor computes q from the uploads.
- **The baseline is not quantised.** The exact mean depends on nothing that the merge decides. A layer without a margin stays exact if rounding raises its term, as before.
- **The classifier's term is multiplied by 1 + H.** The hidden layers' margins reach thousands, and would otherwise hide any error rate.
- **A scored model's head is compared with the plain mean's on that model's backbone.** The plain mean then has the term 0 without a reference pass of its own, and only an audit runs further passes.

### The classifier's estimated error

The fit's transported means cannot serve: V is the best classifier for them, also where they are wrong. So a class without samples gets a probe from the base's row alone.
I compared estimates with true accuracies in 96 rounds of `benchmarks.class_coverage` (seeds 0 and 1), for the heads of algorithms 4 and 5. No head of algorithm 5 was truly more than 2.5 points below the plain mean.

| Direction of the probe | Correlation with the true loss | Largest estimated loss of algorithm 5 |
| --- | --- | --- |
| **The centred row, as long as the measured means' deviation** | 0.92 | 26 points; 7 or more only beside a new class |
| The same, 1.5 times as long | 0.90 | 24 |
| The row times the root of the features' covariance | 0.88 | 45 |
| The row times the covariance | 0.75 | 64 |

Counting the better of two probes lowered 26 to 4, but some collapses of over 50 points then had an estimate of 10 or less.

**The probes' weight.** At full weight, the guard kept seed 90610 of the random federations at 31% on its stocked classes instead of 88%, to protect 21 unstocked classes of a base
with an accuracy of 37%. So probes count times the square of that accuracy. The guard then refused no classifier in 110 rounds from pretrained bases, on seeds from 500,000.
In 204 rounds of any kind it replaced a hidden layer's solution in 15, which changed the accuracy by -1.4 to +1.0 points.

**The tolerance.** In a round of few classes, V and the plain mean are both near the base, and V is often a point or two behind. With a new class it is behind by design, since only V
learns that class. A strict comparison would publish the plain mean there, and leave the new class at 0%. So the term counts only the excess over a tolerance.

`python -m experiments.objective.score_collapses 310 311`, on seeds that served no tuning, refused the classifier of algorithm 5 in none of 108 rounds. It scored the versions of algorithm 4 as follows:

| Points below the base | Above the plain mean, with a frozen backbone |
| --- | --- |
| Over 50 | 17 of 17 |
| 25 to 50 | 5 of 10 |
| 10 to 25 | 15 of 31 |
| Under 10 | 2 of 14 |

All 36 with a trained backbone lost, but their longer step suffices for that.

### Accuracy and time

On seed 200, which served no tuning, I merged the four recorded rounds of each task with both objectives:

| Task | Deployed accuracy after exchanges 1 to 4 | With the new objective |
| --- | --- | --- |
| `catalog-hard` | 62.5 / 73.1 / 76.0 / 77.4 | The same bits |
| `small-images-cnn` | 54.0 / 68.3 / 71.6 / 74.5 | The same bits |
| `small-images-cosine` | 54.3 / 67.3 / 71.8 / 73.3 | The same bits |
| `shelf-resnet` | 45.1 / 72.3 / 81.6 / 86.4 | The same bits |
| `shelf-vit` | 20.8 / 45.8 / 62.4 / 69.9 | The same bits |
| `synthetic-mlp` | 72.5 / 82.4 / 84.9 / 86.8 | The same bits |
| `catalog-small` | 72.2 / 88.9 / 91.1 / 91.8 | The same accuracies in a whole run. One or two layers differ from exchange 3 on; in exchange 4 they are quantised, where they were exact. |

The README's larger tasks were not run. A merge of 20 inputs with three layers of width up to 1,024 and 3,000 classes took 6.8 to 7.4 CPU seconds before, and 7.0 to 7.4 after.
One of 6 inputs with 40,000 classes and 768 features took 41.7 to 42.9, and 42.1 to 43.1. A merge without a base pools the class statistics twice, and an audit runs
the classifier's tasks again for each scored model; neither was timed.

### Two earlier reproductions

Copies of [two independent scripts](../bugs/reproductions-after-0314fa8.md) were adapted to this objective, with their original tolerances. Neither uses the merge's code for J.

| Script | Adaptation | Result |
| --- | --- | --- |
| `objective_is_not_the_published_models` | J gains the step and the base's term. The diagonal control omits the classifier, which is now fitted too. The plain mean is recomputed beside the minimum. | The reported values are the recomputed ones: 7.5004 for the version and 7.7691 for the plain mean. **It still fails** its comparison with the minimum, 5.0724: the ratio is 1.48, and the limit 1.01. The control passes, at the minimum. |
| `frozen_weight_bias_objective` | Twelve members give each bias element three contributors. The dampings no longer depend on the accuracy gain. The manifest's `objective` must also be the recomputed one. | It passes on a cluster, as does its control. The version has the minimum, 1.3552; the unweighted mean has 7.8690. |
| The same, with its original four members | The bias must be withheld openly. | It passes. The bias keeps the base's bits, the manifest has `rare_change` without the tensor's name, and each member's upload names the tensor. |

## What remains

- The baseline is the plain mean, not the minimum of J₀. In one small MLP the version scored 7.50, the plain mean 7.77 and that minimum 5.07. Publishing the minimum would drop E, at the cost in the first table.
- The term misses half of the losses between 10 and 50 points among classes without samples, and so a slow decline over many rounds.
- The history checker's own computation covers hidden layers of current, undiscounted inputs in the base's unit order, and not the classifier.
- (1 - t) E is dropped. Putting it into the next starting point doubles the mean step's download, and the next merge must subtract it from each change, or E compounds.
  experiments/extrapolation/compare_placements.py has that arithmetic.

The first backbone from [independent starts](independent-starts.md) already has a term that holds no fitted value.
