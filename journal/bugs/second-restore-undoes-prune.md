# A second restore undid a prune

**Found by.** An independent test of backup and restore.

**Symptom.** After restores of an earlier and then a later backup, a pruned version replayed again.

**Cause.** The first restore clipped the prune to its surviving versions, and the nodes recorded that value.

**Fix.** The nodes' records keep a prune of lost versions, as they keep their statuses.

**Test.** `test_prune_outlasts_the_restore_of_an_earlier_and_then_a_later_backup` in
tests/cluster/test_restored_decisions.py.
