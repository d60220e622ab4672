# One stalled disk removed every alert from the metrics

**Found by.** An independent test of the operator's tools.

**Symptom.** All healthy nodes exported `fedmerge_metadata_up 0` and no `fedmerge_alert`, and the dashboard reported an
outage at each poll.

**Cause.** A report waited 5 s for the stalled node's disk check, and the metrics allowed the whole report 5 s.

**Fix.** The metrics allow 8 s. After a node's check has timed out, monitoring waits 2 s for that node until it answers
again, which is below the dashboard's limit. `cluster nodes` keeps the full timeout.

**Test.** `test_healthy_node_exports_alerts_while_the_disk_of_another_stalls`.
