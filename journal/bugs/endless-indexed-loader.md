# `Member` hung on an endless loader over an indexed data set

**Found by** an independent test of the clients.

**Symptom.** With an endless sampler or `__iter__`, `finish_round` with a `loss_function` and `load_version(personalize=True)` never returned.
`start_round` hung if `__iter__` also skipped short batches and caught `RuntimeError`.

**Cause.** Only streams had a read limit. The limit of the [probe](probe-of-endless-filtering-loader.md) was an exception, which a loader can catch.

**Fix.** `list_epoch_batches` defines one epoch of any sampler, and `limit_epoch` ends a loader there unless it is read by index or ended
within the first read. After its limit, the probe supplies the loader's own batches instead of raising.

**Cost.** If a large, finite `__iter__` yields both more batches and more samples than its sampler, those calls read only its start.

**Still open.** `create_update`, called directly, needs an `__iter__` that ends. It has no first read that shows a small loader to be finite,
so the same limit would drop samples, and possibly classes, of finite loaders that work today.

**Test.** `test_loss_function_reads_one_epoch_of_an_indexed_loader`, `test_personalization_reads_an_indexed_loader_in_epochs` and
`test_probe_of_an_endless_loader_that_catches_errors_terminates` in tests/torch/test_member_streams.py.
