# With `loss_function`, mostly zero targets were refused as labels

**Found by** an independent test of the clients, with 1% positive samples.

**Symptom.** `start_round` raised `invalid_labels` for about half of the members.

**Cause.** A data set's exposed labels were trusted if 64 evenly spaced samples agreed with the loader. With `loss_function` every label
reads as 0, so they agreed by chance. A classifier whose transform changes only a rare label had the same fault.

**Fix.** One sample of each distinct exposed value must agree too.

**Cost.** `start_round` loads one more sample per class.

**Test.** `test_targets_of_a_loss_function_are_no_labels` and `test_transformed_label_of_a_rare_class_is_loaded` in
tests/torch/test_label_counts.py.
