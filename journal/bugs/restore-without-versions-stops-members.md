# A restore that lost every version stopped the members

**Found by.** An independent test of members during recoveries.

**Symptom.** In a federation without an initial model, each member that had seen a version got `version_regressed`, so no round could reach its quorum.

**Cause.** The client accepted a loss only from a later manifest, and there was none.

**Fix.** If the cluster has no version, and answers `version_lost` for the highest one that the client has seen, the client warns and continues. It keeps
the digests, so the next manifest must declare the loss. A store whose files were copied back answers `version_not_found`, and still gets the error.

**Test.** `test_loop_outlasts_a_restore_that_loses_every_version` in tests/torch/test_member_lifecycle.py.
`test_restore_without_a_version_skips_the_lost_numbers_too` expected the error, and now expects the warning and the kept digest.

**Cost.** One more request per status until the next publication.
