# The noise of a repeated merge ignored a classifier with named classes

**Found by** an independent review of the rule for [unsampled changes](noise-for-unsampled-changes.md).

**Symptom.** After a rollback, three of four members repeated a large change of the classifier, beside a small new change of a hidden layer.
`noise_variance` was 0, and two versions gave the absent member's change of the classifier exactly.

**Cause.** The coordinator sampled no named rows, because each update has its own row order. The samples of the hidden layer differed, so
the rule for unsampled changes did not apply either.

**Fix.** It chooses the sampled elements in the catalog's order, and finds them in each update through its class names. A row that the update
or its base lacks counts as unchanged.

**Cost.** Before a repeated merge, the coordinator reads each input's class names, and up to its whole classifier if the rows are in another order.

**Test.** `test_named_classifier_rows_decide_the_noise_in_any_row_order` in `tests/end_to_end/test_differencing.py`.
