# A member that uploaded without reporting prevented every approval

**Found by** an independent test of [the fix for absent members](absent-member-blocks-first-review.md).

**Symptom.** Three of eleven members scored the initial model, and one of them never reported again. No version was approved.

**Cause.** That member was in every merged round, so the first review always expected a third comparison.

**Fix.** From the seal on, the first review awaits only members that have reported on the version or on its base.

**Test.** `test_member_that_uploads_without_reports_delays_the_first_approval_by_one_round`.
