# Nodes deleted intact replicas of a damaged archive file

**Found by.** An independent test of [the fix that lists the files](lost-archive-deletes-replicas.md).

**Symptom.** A restore brought back the replicas of an offloaded input whose archived file was truncated. The nodes deleted them within 10 s.

**Cause.** The release checked only the files' names. One object's listing error also ended the release of all others.

**Fix.** The coordinator's verification counts only in the pass that sees the record change, within 60 s of the previous pass and without a hold. In every other case a node
reads the archived copy of each of its replicas before it deletes that. The release has its own loop, so these reads delay no start and no deletion.

**Cost.** An ordinary offloading reads nothing more. After a restore, a restart, a hold or an outage, each remaining replica costs one read of the archive. A failed read is
repeated after a delay that doubles up to 10 minutes.

**Tests.** `tests/archive/test_archive_reads.py::test_nodes_keep_the_replicas_of_a_truncated_archive_file`, `test_nodes_release_the_replicas_after_verify_rewrites_a_truncated_file` and `test_listing_error_of_one_object_omits_no_other`.
