# Replacing and spreading voters

## Problem

The first hosts of `cluster init` voted for ever. With the failure domains a, a, b, c, the loss of a stopped the
cluster without a warning. A dead voter also kept counting: with one of three down, a second one's restart stopped
service until the third returned ([K43](../bugs/k43-restart-while-voter-is-down.md)), because admission needs a
quorum of the others or every report.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Choose by zone in `cluster init`, and alert | Helps no running cluster, and leaves K43. |
| Let two of three voters start alone | Two intact logs look like an old disk beside a lagging one. |
| Keep the spares as etcd learners | etcd 3.4 allows one learner, and each adds load to the leader. |
| Let the supervisors change etcd's members directly | A voter with an empty disk could not tell whether it should rejoin, and there is no audit entry. |
| **The coordinator changes node records, and the supervisors follow them** | |

## Design

`membership/voters.py` is a pure function from the records to one change. A swap is one transaction, so a surplus
voter is always the operator's. A dead member leaves etcd at once; a working one stays until its replacement votes,
and hands over the leadership first.

Admission must ask every node that may hold a write, also with old disks. Each URL therefore has a number that rises
with every promotion, demotion and retirement, and is even for a voter. The highest number in any report wins.

Five voters are not always better than three: on a, a, a, b, c, only three survive each zone.
`test_voter_choice.py` enumerates every layout of three zones on 3 to 6 nodes, with the loss and return of a zone.

**Two voters.** Three nodes have no spare. Demoting the dead one lets the others restart, and needs the same two
disks per write as before. Its cost: if one of the two then loses its disk, recovery needs `force-quorum`, where the
third's return would have sufficed. Restarts are far more frequent than a second lost disk, so it is demoted, but
only after five timeouts, which a reboot does not reach.

## Measurements

Nine nodes in three zones on loopback, etcd 3.5.16, `voter_timeout_seconds = 10`, load average 38 on 32 cores. One
writer committed throughout. Five times, a zone was killed, two of the remaining voters were restarted, and the zone
returned with its own, old or empty disks. Then all nodes were killed and started. None of 5,978 acknowledged writes was lost.

| Step | Seconds | Longest gap between commits |
| --- | --- | --- |
| Zone killed, until five voters in two zones | 14.8 to 19.2 | 1.5 s |
| Two voters restarted meanwhile | 3.9 to 4.6 | 1.7 s |
| Zone started, until the voters are spread again | 8.6 to 15.6 | 0.3 s |

A four-node cluster of commit 0314fa8 was upgraded node by node to the zones a, a, b, c, while members of that commit
ran rounds. One voter moved, and no round failed: 15 rounds on etcd 3.4 and 19 on 3.5, the slowest in 4.8 s.

## What failed

The first version let a spare announce itself before it had read its empty disk. The first voters then required its
report, found no permit in it, and created no cluster. A node now announces itself only while it is a voter.
