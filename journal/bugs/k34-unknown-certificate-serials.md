# K34: a retired node's certificate opened etcd if its serial was unknown

**Found by.** An independent test of recovery.

**Symptom.** After `declare-lost`, the node's certificate opened both etcd ports and the admission port. The node had been down
during the upgrade from e9feae8, or a restore or a forced quorum had dropped the serial that it registered later. For a node
that was added after the backup, `declare-lost` failed with `node_not_found`.

**Cause.** etcd's revocation list compares serials. Their only source was the node's own registration in the store, and a
recovery took a node from the revocation records only if it was retired or added again.

**Fix.**

- `recover_nodes` merges the serials of all revocation records into the store, and registers the nodes that it lacks. It does
  so with `--undo-revocations` too. A merged serial is revoked only by a retirement: in an empty store a live node registers as
  generation 0, so revoking the serials of lower generations could exclude it.
- The cluster directory records each serial that it issues. The bundle alone is not enough, because the upgrade steps include
  `renew-certificates`, which overwrites the certificate that the dead node still has. `remove-node`, `declare-lost` and
  `add-node` send these serials. They use a route of their own, because earlier nodes refuse an unknown field in the state change.
- `declare-lost` first registers a node that only the directory knows.
- The commands print the revoked serials, and report a complete revocation only if the directory has recorded every certificate
  of that name.

**Not fixed.** A serial that an earlier release overwrote, and that no node registered, exists nowhere. Voters with an empty store
revoke nothing. Taking their list from the revocation record would exclude a voter that `--undo-revocations` is about to bring back.

**Test.** tests/cluster/test_certificate_revocation.py. With real e9feae8 nodes, one of them down during the upgrade, the lost
node's certificate opened 3 of 4 ports before the fix and none after it.

**Cost.** One route, and one file per node in the cluster directory. After a recovery, a node that was added after the backup and
is gone must be declared lost, like the others; if it was a voter, the restart needs `--assume-lost` until then.
For a bundle of an earlier release, the commands always warn.
