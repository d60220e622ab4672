# The documented restore did not undo an upgrade

**Found by.** An independent test.

**Symptom.** After a finished upgrade, `cluster restore` of 5d6e97d3 with the earlier backup failed with `unsupported_storage_format`.

**Cause.** A restore continues from the latest source, which is a commit log of the later release. No page said that this restore needs `--undo-revocations`.

**Fix.** The guide has [the steps](../../docs/operator/guide.md#return-to-the-earlier-release). The failing command belongs to the earlier release, so no code can change.

**Cost.** The operator must repeat the revocations since the backup.

**Test.** By hand, on three nodes with etcd and 5d6e97d3: the restore succeeded, a removed member's token worked until the removal was repeated, and a round was published.
