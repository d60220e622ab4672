# Untrained BatchNorm statistics spoiled the first classifier

**Found by.** An independent test of the merge.

**Symptom.** On pixel values of 0 to 255, version 1 scored 19%, its members 60% and their plain mean 98%.

**Cause.** Algorithm 2 predicted the merged features as 0.8 times the base's plus 0.2 times the member's. The base's were far larger.

**Fix.** Already fixed: algorithm 3 predicts them by each member's regression. The original case gives 99.5%, against 97.5% for the
plain mean.

**Test.** `test_base_with_untrained_batch_norm_statistics_gives_a_good_classifier_on_raw_pixels` in
`tests/merge/test_trained_networks.py`.
