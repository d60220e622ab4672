# A sparsely trained tensor added noise to a repeated merge

**Found by** an independent test of the merge.

**Symptom.** After a rollback, the same four members trained with new seeds, each 8 of 20,032 classes. Three of four federations got a
`noise_variance` of 0.25 to 16, and one version's accuracy was 42% instead of 83%. Embedding tables had the same effect.

**Cause.** The 4,096 sampled elements of a tensor included only a few trained ones, so its [own fit](new-change-hides-repeated-tensor.md)
explained a change by chance. So did the older joint fit if only that tensor was trained: three of three federations got 0.25 to 3.

**Fix.** A tensor's sample is a CountSketch of its whole first block, which keeps the inner products of sparse changes too. All those
federations, and 12 more, now get no noise. A minimum effective sample size would not have corrected the joint fit.

**Cost.** The coordinator reads about the same bytes. It computes for 5 ms per block of 16 MiB, and holds the first block of each base's
classifier in memory. Rows after the first block stay unsampled.

**Tests.** `test_sparse_change_gets_noise_only_if_it_is_repeated_without_a_member` in `tests/end_to_end/test_differencing.py`, and
`tests/rounds/test_count_sketch.py`.
