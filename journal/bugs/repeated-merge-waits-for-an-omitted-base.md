# A repeated merge waited for an old base that it had omitted

**Found by** an independent test of [the fix that introduced it](outage-at-the-seal-adds-noise.md), before a release had the bug.

**Symptom.** After a rollback over two merges, a round had a late update whose base was only on nodes that were down. It
stayed sealed until they returned. A round that repeats no merge publishes without that base.

**Cause.** The choice of the noise awaited every base that was not among the request's `old_bases`. An omitted base is
no longer among them.

**Fix.** Only an input of the latest version is awaited.

**Test.** `test_repeated_merge_does_not_wait_for_an_omitted_old_base`.
