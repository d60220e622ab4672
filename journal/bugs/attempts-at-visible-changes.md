# Four visible changes: attempts that were not kept

**Found by** a reading of the code. All four are [open](bug-status.md#changes-that-no-other-input-hides), with tests in `tests/known_issues/test_visible_changes.py`.
A *share* is the part of a change's squared norm that a fit recovers. Costs are points of accuracy on seeds of `tests/properties`.

## A restore loses version 1 without an initial model

**Cause.** No manifest survives, so the SDK finds no replaced merge. It also lacks the weights that training started from, which set the scale of the noise. The share is 1.00.

| Substitute for the base | Mean cost; worst |
| --- | --- |
| Zero | 14.6; 48.8 |
| The lost version 1, which only members that downloaded it have | 9.9; 32.0 |

These are exact repetitions of 12 first rounds from seeds 81000 to 81059, with independent or pretrained starts. A member that resends its update after any
restore that may have lost version 1 would have that cost. The shares were not measured. A fix probably needs the norms of the rows' changes, which only the training code knows.

## A repeated block of a matrix

**Cause.** A block of 16 x 32 in a matrix of 64 x 128 gives its rows and columns a squared cosine of 1/16, which chance can give too.

**Attempt.** Sketch each tile of an 8 x 8 grid, and add noise to the rows of a tile that repeats.

| Repeated part | Share |
| --- | --- |
| The test's block, which lies on the grid | 0.48 |
| The same, offset by half a tile | 0.53 |
| 8 x 32 elements, offset by half a tile | 1.00 |
| 16 x 32 elements in every second row and column | 1.00 |

So it passes the test, and leaves the bug. After a training with new batches, 120 of 432 matrices got more noise (seeds 83000 to 83029).
Every upload would sketch its tiles, which took 10 ms for 2.4 million elements, in addition to 5 ms for the present sketches.

## The running statistics of the only undiscounted input

**Cause.** Their rounding ends at half a deviation, or half the variance. The share is 0.98 for the means and 0.997 for the variances.
With Kronecker importance, β compensates for the rounding of the predicted mean, and so publishes its error.

| Published running mean | Share from the mean | From the mean and β |
| --- | --- | --- |
| Rounded to half a deviation, as now | 0.983 | 0.987 |
| The predicted mean, rounded to one deviation | 0.931 | 0.993 |
| The same, to two deviations | 0.794 | 0.989 |
| Each change times a hashed factor of 1/2 to 3/2, without compensation; 12 seeds | 0.911 to 0.945 | 0.931 to 0.967 |

Coarser rounding thus passes a test of the means alone, and hides nothing. A second test now includes β, and a third covers the variances.

The factor left a residual in β that correlates with its error, and exceeded the bound of 16/17 on 9 of the 12 seeds. It cost first rounds 0.3 on average and
13.4 at worst, with a frozen backbone; second rounds lost at most 1.4. That is for 37 federations from seeds 85000 to 85049, with BatchNorm, either importance,
and all weight factors but one limited to 2⁻⁵ or 2⁻¹². It does not cover the variances, and was not kept.

## A repeated merge with a strong discount

**Cause.** A member sizes its noise for the replaced merge's input count, here 8. It cannot know that the repetition will have only two undiscounted inputs.

| Variance of the noise | Share without the discount | With it |
| --- | --- | --- |
| 0.3, as now | 0.49 | 0.68 |
| 1 | 0.40 | 0.48 |
| 1.5 | 0.36 | 0.41 |

A minimum variance of 1 passes the test. It cost 13 rounds of eight inputs another 0.5 on average, and 2.6 at worst (seeds 82000 to 82199). It would apply to every
exact repetition in a federation of any size, and [shorten the step](noise-after-restore.md) to ¼ at a low gain. But an ordinary round of three with the same discount
already gives 0.86, within the bound of 0.94 for [such rounds](discount-exposes-change.md). The repetition reveals less than that, so the minimum was not kept.
