# With `loss_function`, an unused string made copies count once per rank

**Found by** an independent review of the SDK's fixes, before a release had the bug.

**Symptom.** Two ranks loaded the same 600 samples from different directories. The batches held the paths, and `sample_count` was 1,200.

**Cause.** The comparison of ranks covered every field of a batch.

**Fix.** It covers the arrays. If a batch has other values, it also covers the tensors of the first module call in `loss_function`, so
tokenised text still distinguishes shards. Without such a call, it covers the whole batch.

**Cost.** For such batches, `loss_function` runs up to its first module call in both reads.

**Test.** `test_strings_distinguish_ranks_only_if_loss_function_reads_them` in tests/torch/test_member_shards.py.
