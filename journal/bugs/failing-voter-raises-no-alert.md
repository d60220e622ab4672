# A paused etcd member on a live node raised no alert

**Found by.** An independent test of monitoring and the API of e9feae8.

**Symptom.** The cluster had lost a vote, and `fedmerge alerts` showed nothing.

**Cause.** Requests fail over to the other voters, and no alert depended on the voters.

**Fix.** Each voter's node reads from its own member. After two failures in a row its heartbeat says so, and
`node_unreachable` fires.

**Cost.** One read per voter every 3 s.

**Test.** `test_paused_etcd_member_of_a_live_node_raises_an_alert` in `tests/monitoring/test_health.py`.
