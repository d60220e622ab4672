# An objective that an auditor can compute

**Problem.** Algorithm 3 subtracted its corrections from a layer before it scored it, and counted the classifier as 0. So a manifest
scored a model that was not published, and no fault of a correction or of the classifier could change the guard's decision.

**Design.** Each term is an object that is built from the inputs, and that scores any tensors. The guard and `fedmerge objective` call
the same method. Algorithms 1 to 3 are a frozen copy in `merge/released`, so none of this needs a switch.

## Where the extrapolation goes

`experiments/extrapolation/compare_placements.py`, on algorithm 3 and seed 0: the deployed accuracy after exchanges 1 to 4.

| Placement | `catalog-small` | `shelf-resnet` |
| --- | --- | --- |
| In the members' next starting point; the version has none | 55.7 / 86.8 / 91.0 / 92.4 | 39.2 / 69.5 / 79.7 / 83.8 |
| In the targets, from the inputs' plain mean | 57.6 / 87.2 / 91.1 / 92.1 | not run |
| **In the targets, from the minimum of J₀** | 58.2 / 88.4 / 91.4 / 92.4 | 42.2 / 71.2 / 80.2 / 84.7 |

The starting point would give the simplest J, but costs 1.6 to 3 points in the first two exchanges. I had expected the plain mean to be
free, and it has a closed form; it costs up to 1.2. The price of the choice is that J's targets depend on the solver's result, so the
guard catches a fault after the solver, but not every fault within it. `tests/merge/test_objective.py` covers that with a dense solve.
On J₀ alone, the published hidden layers of a small MLP score 1.8 times the minimum.

## Other choices

- **The shrinkage** keeps the inputs' spread ‖T̄ - T_k‖² at ρ = 0. Without it, such a layer would score 0 in either unit order.
- **The minimum must not depend on ρ.** On seed 12 of the random federations, one reordered member widened the inputs' spread, which
  raised ρ from 0 to 1. The unaligned layer then scored 58 against 160, and the guard published it. The constant ρ² D leaves the
  spread around the plain mean as the minimum in both orders. Taking ρ from the aligned order would serialise the two solvers.
- **Two unit orders.** Against the aligned inputs alone, the aligned candidate would always win. J is the lower of both sums, which
  costs a third pass over a layer whose units moved.
- **The plain mean competes per layer.** A sum is additive, so that is at least as good, and publishing need not wait for all layers.
- **The classifier's distance is not squared.** The discriminant does not minimise the predicted error exactly, so beside a squared
  distance a small perturbation could score better.

## J preferred the unaligned order for wrong reasons

In 48 of 2,340 random rounds, reordering one input changed over 5% of the predictions. The accuracy was the same on average, in these rounds and wherever the two candidates differ.

| Cause | Change | Rounds that it repaired |
| --- | --- | --- |
| A reordered frozen layer was withheld as a rare change, so it cost the unaligned order nothing | That order counts the withheld rows' distance from the aligned ones | 10 of the 48 |
| A layer without a bias cannot match the outputs' mean, and 100 times that error outweighed all other terms | The penalty has only what the solution removes | 5 of 9, among 64 independent starts |
| One matrix fits unrelated factors more easily than related ones | D applies without a base too | 2 of those 9 |
| The member drew its residuals' noise in its own unit order | It uses the base's | Not measured by itself |

Adding the inputs' whole spread to each order's sum repaired 13 of the 48. Even a weight of 1,000, which always chooses the aligned order, left 28. Most of those start from tiny weights and move by
several times their norm. The stored order then holds information that no matching recovers from the weights, so no objective makes them invariant.
