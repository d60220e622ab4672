# A restore repeats the prune of the version that becomes the latest

**Found by** an independent test of the earlier reproductions.

**Symptom.** Back up at version 1, publish version 2, prune version 1, and restore. The replay of the latest version answers `inputs_pruned`.
The backup keeps the inputs, and `--undo-revocations` restores them.

**Cause.** A recovery repeats every prune of a surviving version.

**Still open.** Exempting the last surviving version made the reproduction pass, but that change is not adopted. A recovery does not know
whether the chunks were put back. If they were not, as after `force-quorum`, the version would list deleted chunks, which the
cluster reports as lost data.

**Test.** `test_latest_version_of_a_backup_replays_after_a_later_prune` (xfail) in tests/cluster/test_restored_decisions.py.
