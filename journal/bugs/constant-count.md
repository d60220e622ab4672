# Counting and pinning the constants of algorithm 3

**Problem.** Algorithm 2 had 88 named numbers that affect its result; a review counted about 75 tuned ones. Most were
module constants. The first algorithm 3 had 62, with about 17 outside its versioned parameters.

## The rule

A *tuned number* is a numeric field of a parameter class of `Algorithm3Rules`. Every value that was chosen for accuracy,
robustness or the amount of noise belongs there. Switches, block sizes and scheduling estimates do not count, nor do
unnamed small integers in a formula, such as an exponent.

| Class | Tuned numbers |
| --- | --- |
| `ClassifierParameters` | 14 |
| `OutlierParameters` | 10 |
| `AveragingParameters` | 9 |
| `BlindingParameters` | 3 |
| `AlignmentParameters` | 2 |
| Total | 38 |

These 13 named numbers can also affect a result, and stay module constants. With them, the figure to compare with 88 is 51.

| Numbers | Why they are fixed |
| --- | --- |
| The least counts of contributors, votes and inputs of a mean step (3) | The privacy promise sets them. |
| The scale and bias of a retired row (2) | Every later algorithm must undo them in a stored base. |
| The largest magnitude, the least variance and the saturated separation (3) | They follow from float32 and bfloat16. |
| The sample size of dense class statistics (1) | Update format 1 sets it. |
| The power iteration's limits (2), and the alignment certificate's (2) | They bound the cost of code that a released algorithm shares. |

The noise variance of a repeated merge is an input, which the merge request stores.

## The pins

`tests/merge/test_algorithm_3_parameters.py` changes each field, a float by 10%, and expects another result in a pinned case.
The existing rounds did not cover seven: the int16 solver, the solver's tolerance, three settings of alignment, the
classifier's initial scale and the noise of a rare row. Six new cases cover them. The outlier stage's thresholds change a merge
only for an input near them, so a digest of its decisions on 320 random rounds pins those.
