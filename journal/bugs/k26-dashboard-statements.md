# K26: the dashboard made false statements

**Found by.** An earlier trial of the dashboard.

**Symptom.** The page kept a reason that a rollback had superseded, did not say that a quorum could not be met, and
misrepresented ties and a score that one member reported in percent.

**Cause.** The overview lacked the last decision on a version and the count of ties, and its scores were means.

**Fix.** The overview holds each version's `status_reason`, medians, tie counts and cancelled rounds, and the page shows them.

**Cost.** The score metrics are medians.

**Test.** `test_rollback_over_two_versions_replaces_their_reasons` and the two tests after it in
`tests/monitoring/test_dashboard_content.py`.
