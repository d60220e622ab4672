# `load_version` failed if only some ranks had an empty loader

**Found by.** An independent test of the PyTorch fixes.

**Symptom.** With `class_counts` and a validation loader, one of two ranks raised a `TypeError`.

**Cause.** Each rank decided from its own loader whether to inspect the data, so their collective calls differed.

**Fix.** The ranks exchange their loaders' lengths, and check the inputs only if no loader is empty.

**Cost.** One collective call.

**Test.** `test_load_version_blocks_no_rank_if_only_one_loader_is_empty` in `tests/torch/test_member_ranks.py`.
