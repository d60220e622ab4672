# A publication just before a loss of the metadata was not counted

**Found by** the month-long scenario, in seed 51031.

**Symptom.** Five versions were published in six days. A restore had lost one of them.

**Cause.** All nodes were killed about 0.5 s after that publication, and the restored federation
behaved as if no revocation record had it. A node refreshes its record every 2 s. The scenario is meant to wait for that, but compared the
file's mtime, which is in simulated time, with the real time. So it never waited.

**Fix of the test.** It waits until the mtime has changed three times. The checker is unchanged. An independent review found it as strict,
but showed that a round could open unseen during the wait. So the scenario reads the status after it.

**Fix of the product.** Before the publishing commit, the coordinator makes every live node refresh its record, which then shows the
sealed round. A recovery whose latest known state is a sealed round counts one publication at its own time, unless the weekly limit
still prevents one.

**Cost.** Each publication waits for one refresh, for at most 3 s if a node stalls. A sealed round that was never published counts too.

**Test.** tests/cluster/test_unrecorded_publications.py disables the periodic refresh. It replaces an `xfail` test that put back an
earlier copy of the record, which the operator guide forbids.

**Still open.** A recovery cannot count a round during which every node that it asks was down. `test_weekly_limit_counts_a_publication_that_the_restoring_node_missed` (xfail) shows that.
