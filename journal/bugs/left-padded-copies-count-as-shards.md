# Reordered copies with left padding counted as shards

**Found by** an independent test of the fixes for several ranks.

**Symptom.** `sample_count` was 1,200 for 600 sequences.

**Cause.** The [hash of a row](one-hot-shards-count-as-copies.md) depends on byte offsets, which the batch's longest sequence shifts.

**Fix.** Each field also has a checksum of its reversed rows, and is equal if either checksum is. Removing leading zeros would make one-hot rows equal.

**Cost.** Each row is hashed twice.

**Test.** `test_reordered_sequences_with_left_padding_count_once` in tests/torch/test_member_shards.py.

**Still open.** Padding that is not zero or is on both sides, and rows of 2,048 values or more, whose sampling stride depends on the width.
