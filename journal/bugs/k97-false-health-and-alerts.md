# K97: readiness, health and alerts were false or silent

**Found by.** An independent test of monitoring and the API of e9feae8.

**Symptom.** `/v1/ready` answered 200 with two of three disks full. A node that started without a quorum refused
connections. `no_coordinator` was silent while a restarted, ineligible node was named in the lease. `approval_stalled`
was silent if no version had been approved. An operator's withdrawal was attributed to earlier reports.

**Cause.** Readiness counted node states, not space. The API listened only after the services had started. The
coordinator was any live node that the lease named. Unreviewed versions were counted from the approved one. The severity
came from the review's verdict, not from the last decision.

**Fix.** Readiness counts hosts with space above the reserve. `StartupApi` holds the port until the services have
started, also after a recovery. A lease counts for 10 s of cluster time. Without an approved version, all reported
versions count. The withdrawal was already fixed by `status_reason`, and got a test.

**Cost.** The port is closed while Numba loads, and briefly when the API replaces `StartupApi`. A load balancer that
follows `/v1/ready` also stops downloads when fewer than two hosts have space.

**Test.** `tests/monitoring/test_health.py`;
`test_five_unreviewed_versions_raise_an_alert_although_none_was_ever_approved` and the next test in
`tests/api/test_version_status.py`.
