# Only the first 100 rejections of a merge took effect

**Found by** an independent test.

**Symptom.** Of 130 diverged updates, 30 stayed accepted. Of 106 updates of which the merge rejected 103, version 1 included three diverged ones.

**Cause.** One transaction holds about 100 rejections. The others were dropped, on the assumption that the next merge would reject them again. It
screens against another median, or never starts because the round has lost its quorum.

**Fix.** The first transaction stores the remaining reasons as `pending-rejections`. The coordinator, or its successor, applies them page by
page. A seal and a merge request guard on the absence of that record.

**Cost.** One more read in each poll of a round, batched with the others. A coordinator of 0.4.0 ignores the record during an upgrade.

**Test.** `test_more_rejections_than_fit_into_one_transaction_all_take_effect`.
