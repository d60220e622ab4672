# One misclassified sample shifted half the rows of a checkpoint

**Found by.** An independent test.

**Symptom.** Without an initial model, a member started from a checkpoint in the catalog's order. 50 of its 100 labels had another index, and only
one of those had a sample, which the checkpoint misclassified as the row with that label's index. `start_round` lowered the accuracy from 99% to 51%.

**Cause.** [The comparison of the reordered labels](few-reordered-labels.md) accepted a margin of one sample.

**Fix.** To replace the default, an order must also gain three of the reordered labels or half of them. A smaller gain warns.

**Cost.** A classifier in the labels' order whose member has a few samples of only one or two of many reordered labels keeps its rows, with that warning.

**Open.** Ten such errors among the 256 uniform samples pass the earlier sign test, and one error decides between two swapped labels. A classifier in the labels' order makes the same predictions.

**Tests.** `test_one_misclassified_label_does_not_shift_the_rows` and the test after it in tests/torch/test_own_weights.py.
