# Only a command creates a cluster

## Problem

Voters created a cluster whenever all on their lists were empty. Four known faults followed from that:

- First voters that lost every file served an empty store beside the added voters that held the data.
- A restore made a lost voter a member of the new cluster, and later starts waited for it.
- Bundles with different lists formed no cluster.
- The empty store had no revoked serials, so it accepted retired certificates.

Rules had been added for each: equal lists, a majority despite `--assume-lost`, a delay of 1.5 s for announcements.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A new command that the operator runs after the first start | Safest, but every released deployment script would wait for ever. |
| Treat `--metadata-only` as the permission | Names no voters, so the last three faults stay. |
| A permit that expires | Depends on clocks, and fails an operator who deploys late. |
| **A permit that is deleted after use, and a request from the restore** | |

[etcd-safe-return.md](etcd-safe-return.md) rejected a marker because a second copy of the bundle brings it back. So
the operator's commands delete it in the cluster directory too, as soon as the cluster has answered. All first voters
need one, so a single deleted permit prevents a creation. A copy of all bundles from before the first start still
creates a cluster; no node can tell that from a first start.

The restore names each voter with the id of the run that it saw empty, as the first voter did before. The three rules
are gone, except that the permits' lists must agree.

Nodes may run normally during a restore. Only a node that used its permit writes the first record into an empty
store, so none registers between the creation and the restore's marker.
