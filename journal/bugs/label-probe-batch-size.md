# The label probe gave `collate_fn` a short batch

**Found by** an independent review of the SDK's fixes, before a release had the bug.

**Symptom.** With three classes, a `collate_fn` that requires an even batch size raised in `start_round`.

**Cause.** The [probe of each exposed label](rare-targets-taken-for-labels.md) was a batch with one sample per class.

**Fix.** Both probes are one list of indices, which is repeated up to a multiple of the batch size. A read of a whole loader still
includes the short batch that `drop_last` omits.

**Cost.** Less than one more batch.

**Test.** `test_probe_of_exposed_labels_loads_only_full_batches` in tests/torch/test_label_counts.py.
