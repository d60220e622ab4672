# One classifier for every head and importance kind

## Problem

Only an `nn.Linear` with Kronecker importance got a discriminant. Other heads had their rows averaged, so they had no class
names, lost absent members' classes, and did not learn a member's disjoint ones. A throwaway prototype measured 57.0 at
exchange 4 for a cosine head, against about 83 for a linear one.

## Design

- **Recognition by function.** The trace proposes the tensors of the last matrix product, and passes with random values verify
  them. The fit alone accepted a routed expert that both probe samples reached, so the trace must also show that the product
  alone determines the logits.
- **A scale belongs to the features.** The server needs no formula for a learned scale, and merges it like any parameter.
- **One view.** `merge/classifier/heads.py` presents every head as a weight and a bias. A spec's `layers` are unchanged, so
  earlier updates have the same keys, and a plain linear classifier has no `head` field.

## Rows of norm 1

Accuracy / mean confidence in percent, for one version 3 with 1,000 products and the scale 30 (seed 0). The calibrated
discriminant needs rows of norm 1.9.

| Rows | Accuracy / confidence |
| --- | --- |
| The unconstrained discriminant | 81.8 / 73.5 |
| Normalised, with the bias absorbed; without the bias | 65.7 / 54.6; 75.6 / 53.7 |
| Damped by 0.25, then normalised (k = 0) | 79.9 / 56.7 |
| Also whitened by k = 2 times the covariance between classes | 78.0 / 73.3 |
| **Also with an equal cosine to each class's mean** | **79.8 / 73.7** |
| The same with k = 0.5; 1; 4 | 81.5 / 68.9; 81.1 / 71.9; 78.9 / 74.6 |

Over four exchanges, normalised class means reached 79.2 with a calibration error of 0.14. A discriminant that was divided by
its longest row reached 83.3, or 84.2 when stored with the norm 4, but its error was 0.54 to 0.64. On version 2 (72.7
unconstrained), a ridge projection of each row gave 47.7 to 66.2, and gradient descent on simulated Gaussian samples 64.8.
`experiments/cosine_rows/` has the closed forms.

On the smaller task of `python -m benchmarks.heads exchanges`, seed 0:

| Largest k | Exchange 4 | Largest calibration error from exchange 2 |
| --- | --- | --- |
| 1 | 76.8 | 0.078 |
| **2** | **75.2** | **0.039** |
| 4, with the training logits halved | 74.4 | 0.010 |

## Seeds 100 to 102, before the next section

These runs had equal cosines and the largest k = 4.

| Head | Exchange 4 | Calibration error at exchanges 2; 4 | Gallery recall at 1 | Seed 100: pooled accuracy; recall of the best member, of pooled training |
| --- | --- | --- | --- | --- |
| Linear | 74.7, 75.2, 76.9 | 0.11; 0.03 to 0.04 | 32.4, 29.3, 32.8 | 79.3; 24.6, 42.4 |
| Cosine | 72.3, 72.3, 71.5 | 0.01 to 0.02; 0.02 to 0.03 | 35.6, 33.6, 34.3 | 78.9; 22.7, 42.0 |
| ArcFace | 65.8, 68.2, 66.7 | 0.02 to 0.03; 0.03 to 0.04 | 33.0, 27.8, 32.2 | 75.1; 22.4, 41.4 |
| Linear, diagonal importance | 67.4, 69.4, 67.0 | 0.17; 0.09 | 30.4, 25.6, 30.4 | |

## Three gaps, three causes

Exchange 4 of seed 0. The exact discriminant is fitted on half of the test set.

| Head | Published | The merge's discriminant without a limit on the norm | Exact discriminant |
| --- | --- | --- | --- |
| Linear | 75.7 | 75.7 | 76.1 |
| Cosine | 75.2 | 82.3 | 81.5 |
| ArcFace | 67.4 | 65.9 | 69.4 |
| Linear, diagonal importance | 68.7 | 68.7 | 69.8 |

**Cosine: the rows.** An equal cosine with each mean shifts a boundary twice as far as the bias would. The component along the mean now puts
the boundary at the midpoint, and only rows longer than 1 are shortened. If the median row of the discriminant itself fits, it is not turned at all, which
gained up to 3.1 points with 12 classes. On that version 4, as accuracy / mean confidence:

| Equal cosines, k = 2 | Midpoints, k = 0.5; 2; **4** | 400 Adam steps on simulated samples, quadratic in the classes |
| --- | --- | --- |
| 75.2 / 74 | 80.8 / 66; 78.4 / 74; **77.3 / 74** | 79.6 / 77 |

Four exchanges with k = 2 reached 78.2, with a calibration error of 0.077 at exchange 2. So k goes up to 4.

**ArcFace: the first round.** After it, the exact discriminant has 49.3, against 66.8 without the margin.

| Change | Exchange 4 |
| --- | --- |
| None | 67.4 |
| Training logits doubled; k = 0; stored rows of norm 10; a prior offset of 10⁻⁴ | 66.3; 62.7; 64.9; 67.5 |
| Members start from a discriminant of their own samples | 70.2 |
| No margin in round 1 | 73.2 |
| **`compute_loss` cancels the margin that it measures on round 1's first batch**, with the new rows | 73.4 |
| The margin 0.1 instead of 0.2, in all rounds | 76.4 |

The margin is the member's choice, so only the warm-up is applied. Measuring it on the logits needs no hook, and covers a margin outside the model.

**Diagonal importance: the damping.** The guess was the missing extrapolation, but Kronecker importance still has 73.1 without it.

| None | Step 1.7 | Round momentum 1; 1.5 | Damping 0.3; 1; **3** |
| --- | --- | --- | --- |
| 68.7 | 69.3 | 72.6; 76.0 | 71.5; 74.9; **77.9** |

The likely reason is that drift corrections cancel only in the mean by shares. The damping is therefore raised only for inputs that correct
their drift; others were not measured. For the normalisation layers of a Kronecker merge, the damping 1 gave 76.1, and was not adopted.

[The manual](../../docs/reference/accuracy.md#heads-and-absent-classes) has the results on seeds 100 to 102.

## Open

- Diagonal importance with the damping 3 beat Kronecker importance on seed 0. The latter may lose accuracy to its drift corrections in the same way.
- A cosine head is still 4 points below its unconstrained discriminant.
