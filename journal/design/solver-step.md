# One bounded solver step, and damping by layer

The single step has since been replaced by a [converged and shrunk solution](../bugs/k23-approximate-minimum.md).

**Problem.** On `pretrained-vit`, the merged backbone scored 6 to 14 points below the plain mean of its inputs. At three times
the learning rate, the first backbone of `catalog-small` was 8 below it.

**Method.** Updates of the product were stored on seed 0, and merged again by a PyTorch copy of the merge, which matched the
product within 0.7. Each figure is the accuracy of one merged backbone with an exact discriminant, in its form before
[kernel offsets](main-tasks.md) unless stated. Evaluations differ by about 0.5, and by more on the ViT's 2,000 test images. A
column is a task, a learning rate and a round. `experiments/solver-step/` has rejected rules, rewritten against the product.

## The cause on the ViT

| | ViT | ResNet-18 | `catalog-60` |
| --- | --- | --- | --- |
| Concentration of the gradient factor, tr G² / tr G at mean diagonal 1 | 5-207 | 2-4 | 2-3 |
| Distance of the solution from the members' mean, over that of a member | 1.5-4.6 | 0.2-0.8 | 0.3-0.7 |

A few directions dominate the ViT's factors. I infer that they are nearly the same for all members, so that the solver looks
for the intersection of nearly parallel constraints. It lies far outside the members, where a quadratic model says nothing.
The solver also does what it was asked, and reproduces the members. The one member that I scored had 34.2, the base 36.9, the
solution 34.7 and the mean 40.6: the mean cancels damage that each member did against its random classifier. The loss is spread
over the layers: solving only the patch embedding and the first block, or only the others, gave 38.2 each.

| Rule | ViT 4e-5, 1 | ViT 4e-5, 2 | ViT 2e-4, 1 | Fine-grained 1 | Images 1 | Small 0.02, 1 | Shelf ViT 2 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Plain mean | 40.6 | 44.7 | 26.2 | 39.4 | 55.2 | 77.7 | 49.2 |
| Converged solution | 34.7 | 45.2 | 13.2 | 48.2 | 57.6 | 80.1 | 53.5 |
| No input factor | 36.2 | | | 45.4 | 56.4 | 80.5 | 53.8 |
| No gradient factor | 36.8 | | | 47.2 | 58.9 | 73.7 | 50.5 |
| Neither: the extrapolated mean | 40.2 | | | 44.7 | 57.5 | 73.1 | 50.4 |
| Damping relative to tr F² / tr F | 39.0 | | 20.5 | 46.0 | 56.8 | 80.5 | 51.7 |
| Four steps without a preconditioner | 36.6 | 43.3 | 12.8 | 47.8 | 58.8 | 81.3 | 51.5 |
| One step | 36.0 | | 13.2 | 48.0 | 57.6 | 81.2 | 52.3 |
| Solution clipped to the members' spread | 37.3 | | 20.2 | | 57.6 | 79.3 | 53.0 |
| One step, divided by its squared length over the spread | 39.7 | 44.1 | 28.2 | | 57.6 | 79.5 | 52.6 |
| **One step, skipped if longer than the distance between members** | 39.8 | 44.0 | 30.5 | | 57.6 | 81.0 | 52.3 |

- I expected scarce data to be the signal. The fine-grained task is as scarce, and there the solution gains 9 points.
- Nor was it the members' lighting: the pooled input mean in every factor gave 34.9.
- Clipping is not enough. A step that is too long is evidence that its direction is wrong too.
- The chosen rule has no constant, and needs one Hessian product instead of eight. It costs `shelf-vit` 6 points in round 1
  and nothing in round 7.
- **It also discards a useful step on `fashion-cnn`**, which I had not included and saw only in the final runs. Version 1 has 30.9
  on seed 102, against 70.0 with the step and 35.3 for the plain mean. Members deploy the refitted base, with 70.8. Multiplying
  a long step by its squared limit over its squared length gives 57.2 there. That is untested on the ViT, and the next thing to try.
- On reporting seed 100, the ViT's backbones of rounds 1 to 4 are +0.7, -1.3, -0.3 and +0.4 from the plain mean's.

## Only the first layer survives large changes

Shrinking the step cost catalogs 2 to 4 points, although it touched only their first layer. So I merged the layers separately.
In round 1 of these tasks, a member's change is 1.2 to 4 times as large as the base's weights.

| Later layers get | Small 0.02, 1 | Small 0.06, 1 | `catalog-60` 1 | Hard 1 | Images 3 | Shelf ViT 2 |
| --- | --- | --- | --- | --- | --- | --- |
| The same rule as the first | 81.0 | 74.7 | 86.9 | 66.3 | 68.1 | 52.3 |
| No extrapolation | 85.2 | | | 67.0 | 66.5 | 50.0 |
| No gradient factor | 85.8 | | | 67.2 | 67.9 | 51.1 |
| The plain mean | 87.9 | 87.4 | 91.2 | 68.3 | 66.7 | 48.8 |
| For comparison, the plain mean in all layers | 77.7 | 81.5 | 84.0 | 64.9 | | 49.2 |

The first layer reads the data, which means the same to all members. A later layer's factors describe features that only one
member has. So in later layers the squared norm ratio λ, which multiplied only the input damping, now multiplies both dampings
and divides the extrapolation. Applying it to the first layer too gave 75.4 in the first column. With kernel offsets:

| | Small 0.02, 1 | Small 0.06, 1 | Hard 1 | Images 1 | Images 3 | Fine-grained 2 |
| --- | --- | --- | --- | --- | --- | --- |
| Plain mean | 79.6 | 83.5 | 67.9 | 72.8 | 79.5 | 73.0 |
| **This rule**, without the activation scale | 87.7 | 88.0 | 70.0 | 74.2 | 81.2 | 76.6 |
| No extrapolation | 85.5 | 86.7 | 69.6 | 73.9 | 81.0 | 74.3 |
| Twice the extrapolation | 88.4 | 88.4 | 70.1 | 73.8 | 81.3 | 77.9 |

In whole runs of `catalog-small`, versions 1 to 3 rose from 80.4, 88.6 and 90.3 to 86.7, 89.6 and 90.6.

## What did not help

Whole runs of the product, on seed 0.

| Change | Result |
| --- | --- |
| Extrapolation x 2 or x 4 | `catalog-small` has 91.9 after exchange 4 with all three factors. The predicted classifier loses 1 and 7 points, and a factor above 1 diverges for members that train to convergence. |
| Round momentum 0.8 | `catalog-small` +0.1 after exchange 4; images -0.9 after exchange 2 |
| No drift correction in round 2; none at all | `catalog-small` 0; images -0.4 after exchange 3. It stays for the late rounds of adaptive-merge.md. |
| Twice the learning rate | `catalog-small` 0 after exchange 3; images -3 after exchange 2 |
| No activation scale | Within 1 point on the main tasks, so I removed it. A test then failed: a cosine head has no discriminant to absorb the scale, and lost 2 to 13 points. Restored. |
| Shares proportional to the sample counts (single merges) | Images +0.7, `shelf-vit` +2 to +4 early, `catalog-hard` 0. They would reveal the counts. |
