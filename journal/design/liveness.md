# Detecting dead nodes

## Problem

Placement, the merge and the election must stop using a dead or paused node within about 2 s, with clocks that
may be an hour apart. A paused node keeps its connections open, so requests to it hang, and a fixed request
timeout cannot tell that from a large transfer on a slow link.

## Options

| Option | Why not |
| --- | --- |
| etcd leases | In the prototype, a 5 s lease lasted 11.5 s across a leader change. SQLite has none. |
| Timestamps or counters in the store | A synced write per node several times a second, and a store outage makes every node look dead. It also says nothing about the path between two nodes. |
| **Direct heartbeats between all pairs** | Quadratic: by calculation 37 requests per second per node at 16 nodes, and 160 at 64. |

Only the last was built. Each node asks each other every 0.4 s, with a local timeout of 1.5 s. A refused
connection counts at once. The answer carries the disk id and the free space, so a node that came back empty is
not live until its record has the new id.

One missed heartbeat stops new work for the node. Two in a row abort the pending requests to it, so peer requests
need no timeout of their own. The second threshold exists because a false alarm on a loaded machine is cheap for
placement and expensive for a transfer that is nearly done. These constants were reasoned, not tuned.

Views differ between nodes, and that is harmless: the view is a hint, and each commit checks "active with this
disk id" in its transaction.

## On 16 machines

A burst of 60 full-size uploads produced nine false alarms. The timeout now counts steps of the observer's own event
loop, and any response from the peer resets it; the next run had none. See [cluster-executor.md](cluster-executor.md).
