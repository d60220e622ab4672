# A backup kept an erased upload after `complete`

**Found by** an independent test of [the fix for orphans](orphan-outlives-complete.md).

**Symptom.** After a restore, both holders of an upload without a record were down during `member erase`. A backup began, and
they returned one after the other. The erasure was `complete` while the second still had the weights.

**Cause.** The first node's tombstone followed the backup's hold, so the second took the orphan for a held object, and confirmed
every revision before the hold.

**Fix.** After a request to delete orphans, a node confirms nothing until its disk has no object with a tombstone.

**Cost.** In a cluster that was ever restored, a node that starts during a backup can keep a deletion `collecting` until
`finish-backup`.

**Test.** `test_node_confirms_no_deletion_while_a_later_hold_keeps_an_orphan`.
