# A data set with ragged `labels` or `targets` failed in `start_round`

**Found by** an independent test of the clients.

**Symptom.** Lists of different lengths raised `ValueError`, and bfloat16 targets raised `TypeError`.

**Cause.** The attribute was converted to a NumPy array before its shape and dtype were checked.

**Fix.** An attribute that cannot be converted is ignored. Such a `sample_labels` argument raises `invalid_labels`.

**Cost.** None.

**Test.** `test_targets_that_numpy_cannot_convert_are_ignored` in tests/torch/test_label_counts.py.
