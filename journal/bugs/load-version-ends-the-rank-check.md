# `load_version` ended the refusal after a destroyed process group

**Found by** an independent test of that refusal.

**Symptom.** After `destroy_process_group()` and a plain `load_version()`, `personalize=True` fitted each rank to its own shard.

**Cause.** With a `validation_loader`, the plain call inspects the data, which recorded the world size 1.

**Fix.** `Member` keeps the largest world size that it has seen.

**Test.** `test_load_version_does_not_end_the_refusal_after_the_process_group_is_destroyed`.
