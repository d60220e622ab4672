# A reference file of few samples lowered the accuracy

**Found by** an independent test.

**Symptom.** With a file of one sample, or of its copies, a perceptron's version had 75% instead of 95%.

**Cause.** The regression saw only the surroundings of that sample. It still scored above the decision's threshold of 0.05.

| Accuracy in six rounds of perceptrons, less that with the default inputs | Points | Scores |
| --- | --- | --- |
| 1 sample, 300 copies, or 300 near copies | 0 to -45 | -0.36 to 0.43 |
| 2 samples | -5 to -16 | 0.24 to 0.81 |
| 4 | -1 to -6 | 0.52 to 0.90 |
| 8 | -1 to -3 | 0.55 to 0.94 |
| 16 | 0 to -2 | 0.58 to 0.97 |
| 300 of one class | -1 to -3 | 0.53 to 0.90 |

**Fix.** Algorithm 5 needs 16 samples that differ in the features by half of the variance within classes (`merge/reference/diversity.py`). Otherwise the default
inputs replace the file, or the prediction does if members computed the features. No threshold of the score separates the rows above, and
synthetic pictures help at 0.16. A comparison with the default inputs' score would need a base, and nodes that run the models.

**Cost.** With a file, nodes run the base on 256 more samples. The operator is not told that the file was not used.

**Tests.** `test_default_inputs_replace_a_file_with_few_distinct_samples` and the two after it, in `tests/merge/reference/test_measurement.py`.
