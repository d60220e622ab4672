# A publication just before a loss of the metadata is not counted (open)

**Found by** the month-long scenario, in seed 51031.

**Symptom.** Five versions were published in six days. A restore had lost one of them.

**Cause.** All nodes were killed about 0.5 s after that publication, and the restored federation
behaved as if no revocation record had it. A node refreshes its record every 2 s. The scenario is meant to wait for that, but compared the
file's mtime, which is in simulated time, with the real time. So it never waited.

**Fix of the test.** It waits until the mtime has changed three times. The checker is unchanged. An independent review found it as strict,
but showed that a round could open unseen during the wait. So the scenario reads the status after it.

**Open.** The product keeps that interval; no fix was tried. A publication could wait for every node's record, or every restore
could count one more publication. The first lets a slow disk delay each version, and the second costs an exchange that rarely happened.

**Test.** `test_weekly_limit_counts_a_publication_that_no_node_has_recorded`, which is marked `xfail`.
