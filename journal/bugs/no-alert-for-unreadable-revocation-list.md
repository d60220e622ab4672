# A voter with an unreadable revocation list raised no alert

**Found by.** An independent test of the operator's tools.

**Symptom.** With an unreadable `etcd-revoked.crl`, `cluster nodes` showed the voter as not voting, but no alert fired in 164 s.

**Cause.** etcd reads the file for each new connection. The node's check of its etcd member reused an open one.

**Fix.** The check also fails if the file is unreadable, which raises `node_unreachable`.

**Cost.** Each voter reads one small file every 3 s.

**Test.** `test_voter_with_an_unreadable_revocation_list_raises_an_alert` in `tests/monitoring/test_health.py`.
