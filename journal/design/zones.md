# Replicas by zone

## Problem

Two replicas lay on ring neighbours. On six nodes in three sites, destroying one site lost 3 of 5 acknowledged uploads. An update has
chunks on every pair of neighbours, so on 16 nodes any such pair loses all updates.

## What a confirmation needs

| Option | Result |
| --- | --- |
| One replica in each of three zones | Nothing is confirmed while a zone is down. With zones of 7, 7 and 2 nodes, each of the two would hold half of all bytes, against a fair 19%. Not built. |
| **N hosts in at least two zones** | Survives any zone and any N - 1 hosts. Equal zones still get one replica each, because the ring alternates. |
| Accept fewer replicas whenever hosts are missing | A receipt would mean less exactly when failures are likeliest. Kept only for a whole zone that is down while the others have too few hosts, because service must continue then. |

The default was first a fixed 3. A cluster that shrinks to three hosts, or whose nodes share three values of `host`, would then stop
its uploads at each restart. So the default is `auto`, which needs a fourth host for the third replica.

Zones are in the node records, so one transaction changes all of them. With `node.toml` as the source, the first two restarted nodes
would have been the only zones, and would have received every chunk.

A version's file is recognised by its chunk sizes. A flag in the record was written first, and missed the versions of earlier releases.

## Unequal disks

A chunk's replicas go to consecutive nodes, so a longer arc for a large disk would load its successors as well. Instead a node gets
several slots of equal length. Equal disks keep the earlier ring, and one node still holds each layer for all members.

The fullest disk over the mean, computed with the placement functions for 60 members, 48 equal layers and three replicas:

| Disks | Sizes ignored | Slots by size |
| --- | --- | --- |
| Four of size 1 and four of size 4 | 2.5 | 1.0 |
| Sizes 2 to 8 | 2.5 | 1.0 |
| Three zones, each with sizes 1, 2 and 4 | 2.33 | 1.0 |
| Two zones of size 4, and one of size 1 | 3.0 | 1.0 |

Sizes come from the records, and not from heartbeats, so that all nodes build one ring while a node is down. Free space is not used,
because it would move layers within a round. The cost: tasks follow the data, so a node with a large disk also merges more.

## Health in a burst

A node that missed the 5 s of a disk check counted as holding nothing, so `under_replicated` fired with every node live. For alerts it now
counts with its last answer, and reports a failed disk itself. `cluster nodes` stays strict, because a restart depends on it.

## The nine-node history

Two attempts at `python -m tests.history zones --nodes 9` on about 2.5 cores did not finish. The first
[found a stall](../bugs/stale-backlog-after-a-pause.md), and the second was too starved to reach a fault. With a share of 18 cores at a load
average of 40 to 70, the unchanged product and timeouts passed on 3b470d3: 185 rounds, 1,039 receipts, and a first receipt within 3.6 s of each fault. The final audit took 22 of its
52 minutes in two processes, because each request waits for several round trips. It now has eight. Seed 2 passed on 89e1e2a in 32
minutes; docs/reference/guarantees.md has its figures.

## Not measured

What the third replica adds to a burst and to a publication at full size. By arithmetic it is half as many bytes again.
