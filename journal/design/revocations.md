# Revocations after a loss of metadata

The [commit log](commit-log.md) has replaced this design. Its code is in commit 0314fa8.

**Problem.** A restore made every token valid that was revoked after the backup, and the manual only said to revoke
them again. The same held for removed members and nodes, erasures, deleted federations, withdrawn versions, removed
webhooks and the weekly limit. The backup cannot know any of these, so something else must survive.

**Options** (reasoned, not measured).

| Option | Result |
| --- | --- |
| Revoke all tokens in every restore | Safe for tokens only, and sixty members need new files. Kept as the fallback. |
| A log on the operator's workstation | It survives the cluster, but misses other operators, HTTP callers and automatic withdrawals, and the restore runs on a node. |
| Replay a copy of the audit log | Its entries have no token hashes or federation ids, so a rotation could revoke a token but not bring back the new one. |
| A file in the data directory | The restore replaces that directory. |
| **A snapshot beside each node's configuration** | Chosen. Non-voters have one too, so it survives the loss of all voters. |

The snapshot holds state, not events, so applying it can be repeated and covers changes made by earlier releases. It
keeps federations that the store does not know, because voters that restart with empty disks create an empty store
before anyone restores. The test interrupts a restore after each of its commits: the recovery raises the epoch, after
which every snapshot looks outdated, so the restore's marker needs a third phase.

No record can prove that it is current: a node that was down missed what happened meanwhile. The commands read all
reachable records and print the time up to which they reach. Revocations do not wait for every node, since one dead node
would then block them.

**Certificates.** Checking the node's name on the internal API was the first plan. But the same certificate opens etcd,
where its holder can make the node active again. etcd has no user for each node here, and a CRL from the CA needs a key
that no node has. etcd's `checkCRL` compares only serial numbers, so each voter writes a CRL itself from the serials that
nodes register. A retired node can then no longer read in etcd that it is retired, and learns it from the admission port.

**Left open.** Nodes that were retired by an earlier release registered no serial, so etcd accepts them until the CA is
replaced. etcd checks only new connections.
