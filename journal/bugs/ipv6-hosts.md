# Hosts with IPv6 addresses blocked `cluster nodes --wait` and HAProxy

**Found by.** An independent test.

**Symptom.** With IPv6 literals as hosts, every voter was listed as retired, and `--wait` never returned. With names that have A and AAAA records, HAProxy reached no node.

**Cause.** An etcd member's name has no brackets, so the URL made from it never equalled the voter's. HAProxy takes only the resolver's first address, which is the IPv6 one, while such a node listens on IPv4.

**Fix.** Members and voters are compared by name. A name with both families gets one HAProxy server for each, and the health checks select the working one.

**Cost.** HAProxy lists the other server as down.

**Test.** `tests/cluster/test_member_names.py` and `tests/public_address/test_unresolved_names.py`. Both use mock addresses; the independent test's scripts pass on clusters with real IPv6 addresses.
