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

## Seeds 100 to 102

These runs had the largest k = 4. Their gap prompted the change to 2, and they have not been repeated with it.

| Head | Exchange 4 | Calibration error at exchanges 2; 4 | Gallery recall at 1 | Seed 100: pooled accuracy; recall of the best member, of pooled training |
| --- | --- | --- | --- | --- |
| Linear | 74.7, 75.2, 76.9 | 0.11; 0.03 to 0.04 | 32.4, 29.3, 32.8 | 79.3; 24.6, 42.4 |
| Cosine | 72.3, 72.3, 71.5 | 0.01 to 0.02; 0.02 to 0.03 | 35.6, 33.6, 34.3 | 78.9; 22.7, 42.0 |
| ArcFace | 65.8, 68.2, 66.7 | 0.02 to 0.03; 0.03 to 0.04 | 33.0, 27.8, 32.2 | 75.1; 22.4, 41.4 |
| Linear, diagonal importance | 67.4, 69.4, 67.0 | 0.17; 0.09 | 30.4, 25.6, 30.4 | |

## Open

- ArcFace is 8.7 points below the linear head, and 4.2 below it in pooled training. A prior offset of 10⁻⁵ and halved training
  logits gained nothing; a quarter of the logits gave 48.8.
- Diagonal importance is 7.7 points below. Its hidden layers are not extrapolated, which is the untested explanation.
- The linear head's error at exchange 2 was 0.02 on seed 0, and is 0.11 on these seeds. The cause has not been isolated.
