# Limits on connections and requests

## Problem

aiohttp closes an idle connection after an hour, and counts none. One member that polled the status at 300 requests
a second slowed everyone's round. The limits must not hurt 1,000 members behind one address, parallel chunks, long
polls or a slow link.

## Connections

aiohttp's keep-alive timer runs until a request's headers are complete and is not reset by single bytes, so 30 s
there covers idle, half-sent and slow-header connections. Bodies already had a limit on silence.

asyncio's server shows a connection only after its TLS handshake, so a count in aiohttp would miss the cheapest way
to use up a node's file descriptors. The node therefore accepts sockets itself. A small limit per address was
rejected, because members can share one; the limit only keeps a quarter of the connections for other addresses.

## Request rate

The bucket belongs to the token's hash, not to the member: the member is known only after the metadata read that a
refusal should save. Chunks and ranges have their own bucket, because a fast link needs more than 20 a second.

`TMPDIR=/dev/shm python -m benchmarks.control_plane --members 60 --rounds 6 --polls-per-second 300`, three nodes
with etcd on loopback, 32 cores at a load average of 41 to 61. The poller has 32 connections and ignores
`Retry-After`. Each figure is the median of rounds 2 to 6 of one run; the variants of a series alternated.

| Series | Variant | Round, seconds | Node CPU, seconds |
| --- | --- | --- | --- |
| 1 | No poller | 1.85, 1.92, 1.91 | 2.3, 2.8, 2.8 |
| 1 | No limit | 2.50, 2.27, 2.57 | 3.0, 3.5, 3.7 |
| 1 | 429 at once | 2.25, 2.45, 2.43 | 2.8, 3.5, 3.2 |
| 2 | No poller | 3.06, 3.08, 2.83 | 4.7, 2.9, 3.0 |
| 2 | No limit | 2.77, 3.44, 5.64 | 3.2, 3.9, 4.3 |
| 2 | **429 after 0.5 s** | 2.55, 2.93, 3.46 | 2.8, 2.9, 3.3 |

I expected an immediate 429 to remove the cost. It barely helped: reads are batched already, so TLS and HTTP are
most of what a poll costs. The delay cuts the requests that such a loop can send to two a second per connection.
Series 2 ran next to a test suite, and its times are noisy.

## Token checks

etcd issue 20418: after a process pause, a member can answer a linearizable read from old state. Debian's etcd has
the defect, so a revoked token could pass.

| Option | Result |
| --- | --- |
| Require a fixed release | Refuses the package that the guide installs. |
| Read from a majority of the voters | Not built. It needs a current voter list, and a connection per read to a paused voter. |
| Every read through the log | Not built. The background polls would sync etcd's log many times a second in an idle cluster. |
| **The token check through the log, batched; any read older than a known revision is repeated through the log** | One log entry for all concurrent requests of a node. The request's other reads are current too. |

Two clusters on one disk got alternate status requests, 300 each per run, at a load average of 55. The median went
from 16.1, 15.5 and 14.3 ms to 18.2, 17.5 and 15.4 ms. Nine rounds of 300 members each way, in three alternating
runs, took 9.4 to 15.1 s before (median 10.5) and 9.3 to 12.2 s after (median 10.3). The tests replay old responses
of a real etcd; the pause that causes them in etcd was not reproduced.
