# `is_revocation_complete` was true although an earlier certificate opened etcd

**Found by.** An independent test of certificate revocation and restore.

**Symptom.** An earlier release retired a node, and its bundle was deleted. The name was added again and declared lost. The command
reported a complete revocation, but the first certificate opened three ports.

**Cause.** The cluster directory had no file of that name, so it counted the new certificate as the first.

**Fix.** For a retired name, `add-node` first stores the serials that the directory knows. Without a record they are incomplete.

**Test.** `test_revocation_is_incomplete_if_the_retired_bundle_was_deleted`.

**Cost.** None.
