# Statuses, version lists and round actions accepted a forked cluster

**Found by** an independent test of the fixes to the SDK and the commands.

**Symptom.** After an old copy of the cluster had published another version with a known number, `status` and `versions`
exited 0. An action with `--round` checked nothing.

**Cause.** They compared only version numbers.

**Fix.** They compare the newest recorded manifest with the cluster's, and every round action reads the status first.
The status has `latest_manifest_digest`.

**Cost.** One more request for a version list, for an action with `--round`, and for the status of a client that lacks
the latest manifest.

**Test.** `tests/client/test_state.py`.
