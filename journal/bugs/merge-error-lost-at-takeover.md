# `merge_failing` ended at each change of coordinator

**Found by.** An independent test of the operator's tools, with two of three disks full.

**Cause.** A merge's last error is stored in the lease, and a new holder wrote an empty list. `delay_reason` and the alert
were absent until its own attempt had failed, which restarts a Prometheus rule's `for` period.

**Fix.** A successor takes over the errors, also from a released lease. It drops one that no merge has replaced after 600 s.

**Cost.** An error that only the former coordinator had is shown until the round is published.

**Test.** `test_successor_reports_the_last_error_until_its_own_merge_ends`.
