# Not a bug: an update that was saved during an outage keeps its base

**Found by.** A reading of the PyTorch client: `Member` rebases an update only when it creates it.

**Result.** The cluster rebases it as a [late input](../../docs/internals/merge-method.md#late-inputs), with the same formula for the weights.
A member saved its update while all nodes were down, and a new `Member` sent it two versions later. The next version's hidden weight
was that of version 2 plus a third of the member's change.

**Limit.** As for any update, a base that was replaced over a week ago gets `base_version_too_old`, unless it is the previous version.

**Test.** `test_update_that_was_saved_during_an_outage_is_rebased_by_the_cluster` in tests/torch/test_member.py.
