# The label probe repeated an index within a batch

**Found by** an independent test of the clients.

**Symptom.** A data set that reads each batch from h5py in one call raised `TypeError` in `start_round`, with a batch size of 128.

**Cause.** The [padding of the probe](label-probe-batch-size.md) cycled through the probe's own indices.

**Fix.** The last batch is filled with other indices of the loader, and sorted. That also applies to the comparison of ranks.

**Cost.** None.

**Test.** `test_probe_of_exposed_labels_has_strictly_increasing_indices_in_each_batch` in tests/torch/test_label_counts.py.
