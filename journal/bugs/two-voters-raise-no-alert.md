# A cluster with two voters raised no alert

**Found by.** An independent test of the operator's tools.

**Symptom.** `declare-lost` of one of three voters resolved `node_unreachable`. No alert replaced it, although one more failure
would stop the cluster.

**Cause.** No alert counted the voters.

**Fix.** `under_replicated` fires with the subject `etcd`, under the condition with which `cluster nodes --wait` fails. A new alert
name would fail the validation of earlier clients, and installed Prometheus rules would ignore it.

**Test.** `test_alert_fires_while_the_cluster_has_two_voters` in tests/cluster/test_voter_redundancy.py.

**Cost.** An etcd cluster of two nodes has one voter, so `alerts --check` always exits with 3 there.
