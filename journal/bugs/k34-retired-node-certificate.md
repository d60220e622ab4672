# K34: a retired node's certificate stayed valid

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** It opened the internal API and etcd.

**Cause.** Peers checked only that the cluster's CA had signed it.

**Fix.** `remove-node` and `declare-lost` revoke it on the internal ports ([revocations.md](../design/revocations.md)). An offline
check of evidence cannot know of that revocation.

**Test.** `test_voters_are_replaced_without_losing_data` in tests/cluster/test_operations.py.
