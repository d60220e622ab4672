# The cluster overstated what it survives

**Found by** an independent test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With the zones `North` and `north`, uploads had both replicas in one site. | Names were compared exactly. | Reading the node records gives such names one spelling, which also covers stored records and `node.toml`. |
| Removing the last node without a zone stopped all uploads. | Zones applied from then on, and the others had only one. | Every change of a node's state or of the topology is refused if it raises the required redundancy beyond the started nodes. |
| With one failing commit log of three, a node could supposedly stop. | Fault tolerance ignored the logs. | `commit_logs` is a limit, and `cluster nodes --wait` waits for each log. |
| A host with an IPv6 scope id ended in a traceback, and a URL's scope could hold any text. | `ipaddress` accepts scopes. | Both are refused. |

Ignoring zones while there is only one was rejected: a new cluster would confirm uploads in one site until a node of the second has started.

**Cost.** A stored cluster whose only two zones differ in letter case now has one, and needs `set-zones`.

**Tests.** `tests/api/test_topology_changes.py`, `tests/membership/test_topology.py`, `test_nothing_is_confirmed_or_revealed_while_only_one_log_is_writable`.
