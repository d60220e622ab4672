# `load_version` crashed if only some ranks had a `validation_loader`

**Found by.** An independent test of the PyTorch client.

**Symptom.** Rank 1 raised `ValueError: not enough values to unpack`, and rank 0 lost its connection.

**Cause.** Each rank decided from its own arguments whether to inspect the data, which is a collective operation.

**Fix.** Rank 0, which scores, decides for all ranks.

**Test.** `test_load_version_needs_a_validation_loader_on_no_more_than_one_rank` in tests/torch/test_member_ranks.py.
