# `restore --undo-revocations` retired a live node

**Found by.** An independent test of certificate revocation and restore.

**Symptom.** A name was lost in the backup and added again later. After the restore the new node exited with `node_retired`, and
its certificate was revoked.

**Cause.** With the flag, `recover_nodes` ignored the revocation records for every stored node, also a retired one.

**Fix.** It ignores them only for a stored member, because only that has a retirement to undo.

**Test.** `test_restore_keeps_a_voter_that_reuses_a_lost_name`.

**Cost.** None.
