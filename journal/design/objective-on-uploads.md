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

## What remains for promise 5

J's targets still include t E, and its constants ρ and D. These steps remove them. None is implemented.

1. **Score hidden layers by J₀ + P.** In `KroneckerLayer.evaluate`, take the distance from `_mean` with the trust 1, and drop `_constant`. Keep t E in
   `compute_solution` only. Compute t after `ActivationTarget.match`, for the last iterate of a large layer's solver, from an exact evaluation.
   The base needs a weight in J for the step s < 1 and for the negative factor; the manifest must record both.
2. **Let the guard accept, not minimise.** A solution with t E is no longer J's minimiser, so `select_candidate` must take the solution whenever it is not
   above the plain mean. Otherwise the aligned order picks unaligned tensors that happen to have a shorter E.
3. **Choose the unit order without E.** Compare the two orders' minima, as today, and then require only that the published model is not above the plain unaligned
   mean. `unaligned_objective` becomes that mean's J. Keep D out of J, but in this comparison; [the reason for D](auditable-objective.md#other-choices) still holds.
4. **Quantise the baseline too.** A layer with ρ = 0 has no margin, so its quantised solution scores above the exact plain mean, and would be published exactly, at
   four times the download. Compare it with `quantize_candidate` of the mean.
5. **The classifier.** Replace the distance from V by an error on Gaussian samples of the measured classes and on probes of the absent ones. An independent
   test's prototype preferred the plain mean in all nine class collapses, but also often with frozen features, which forgoes up to 8 points.
6. **Withheld rows** leave both sides, and are reported; see the `xfail` in tests/known_issues/test_objective.py.
7. **(1 - t) E in the next starting point**, only if a task needs it. It doubles the mean step's download, and the next merge must subtract it from each
   change, or E compounds. experiments/extrapolation/compare_placements.py has that arithmetic.

The first backbone from [independent starts](independent-starts.md) already has a term that holds no fitted value.
