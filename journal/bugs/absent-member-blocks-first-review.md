# An absent member blocked the first review

**Found by** an independent test of the fix for [the order of reports](early-report-skips-comparison.md).

**Symptom.** Three members scored the initial model, and one of them never took part again. Version 1 stayed `unreviewed`
after the next merge, although a majority had reported on it.

**Cause.** The review waited for a comparison whenever three members had scored the initial model, active or not.

**Fix.** From the seal on, the first review awaits only members that scored the initial model and were in the last merged round.

**Cost.** After the seal, three comparisons can decide the first review of a large federation, if at most five members
scored the initial model.

**Test.** `test_members_that_do_not_report_delay_the_first_review_only_until_the_seal`.
