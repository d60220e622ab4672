# A restore with a minority of the voters exited with `unknown_voter`

**Found by.** An independent test of certificate revocation and restore.

**Symptom.** The guide has the operator delete the lost voters from `metadata.voters` and name them in `--assume-lost`. A node
that had lost its `revocations.json` refused those URLs.

**Cause.** Only that record knows a voter that `metadata.voters` lacks.

**Fix.** A node on etcd checks the URLs only if it has the record.

**Test.** `test_node_without_a_revocation_record_accepts_unlisted_lost_voters`.

**Cost.** Without the record, a mistyped URL is not refused. The node keeps logging `no report from` with the correct one.
