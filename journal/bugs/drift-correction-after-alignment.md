# The drift correction was wrong after an aligned merge

**Found by.** A reading of the PyTorch client, examined on a cluster.

**Symptom.** At a high learning rate, alignment moves units of members that trained from the same version. The mean of their
corrections then had 45% to 85% of the norm of one correction, instead of at most 5%.

**Cause.** The correction is u − (w − θ). The mean step u averages the aligned inputs, and a member's w has its own order.

**Fix.** A merge with `aligned: true` resets the correction of its members, in `Member` and in Flower. A member does not learn
its permutation, so it cannot apply it.

**Measurement.** Accuracy of the last version, in percent:

| Task | Before | After |
| --- | --- | --- |
| Four skewed members, an MLP of width 32, Adam at 0.06, five rounds, three seeds; Kronecker | 88.0, 85.4, 87.4 | 90.0, 87.8, 89.7 |
| The same; diagonal | 88.2, 87.0, 89.0 | 93.1, 90.9, 90.9 |
| `catalog-small`, seed 100, four rounds | 90.5 | 90.8 |
| The same at three times the rate | 89.8 | 90.3 |

The refitted models of `catalog-small` have 93.0 in all four runs. No other task of the quality benchmark was measured again.

**Cost.** All members of such a merge train one round without a correction, even if only one had a unit moved.

**Limit.** The unaligned candidate also applies moves that most inputs share, and that resets nothing. It was not seen in training.

**Tests.** `test_aligned_merge_resets_the_corrections` in tests/torch/test_member.py and
`test_aligned_merge_resets_the_drift_correction` in tests/flower/test_strategy.py.
