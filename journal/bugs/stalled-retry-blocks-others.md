# One retry could block the retries of other federations

**Found by** reading the fix of [the shared backoff](shared-merge-backoff.md), and reproduced by an independent test of earlier fixes.

**Symptom.** While a merge with two earlier attempts did not end, no such merge of another federation started.

**Cause.** It held `merge_retry_lock` without a limit. An early merge could hold it for 10 minutes while it awaited an
abandoned upload.

**Fix.** An early merge that would need the lock does not run. Any other merge waits for the lock at most as long as its
next backoff, at first 2 minutes, and then runs without it.

**Cost.** A healthy merge can share another crash with a merge that takes longer than that wait to crash. The next wait
is longer. After two unfinished early merges, the round is merged only after its seal.

**Test.** `test_retry_that_never_ends_does_not_block_another` and
`test_early_merge_is_refused_instead_of_delaying_other_retries`.
