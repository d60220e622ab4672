# A round stalls while all nodes share one slow link

**Found by.** An independent test.

**Symptom.** With all peer traffic sharing 30 Mbit/s, a round with updates of 34 MB stayed unpublished for 300 s.

**Cause.** Two mechanisms add to each other.

1. A late heartbeat starts a [detection of slow links](../design/slow-nodes.md), in which every node sends three probes of 512 KiB and receives their echoes.
   Those fill the link, so the next heartbeats are late too. Each node misses the others' heartbeats, so each takes itself for an observer.
2. Two failed heartbeats abort every request to a node, also a transfer that progresses.

**Attempts.** Five nodes with etcd, and one `htb` class of 30 Mbit/s with a queue of 40 packets of 9,000 bytes, at a load of 50 to 70 on 32 cores. The last of four
uploads started on the shaped link.

| Change | Seconds to the version | MB on the link | Dropped packets |
| --- | --- | --- | --- |
| None | Over 150 | 563 | 23,842 |
| Abort after 10 failed heartbeats instead of 2 | Over 150 | 565 | 26,467 |
| No detection at all | 69 | 253 | 3,442 |
| The requester backs off for up to 30 s if most answers report a probe's timeout; two runs | Over 150 | 562, 565 | 26,149, 24,473 |

The backoff rarely applied, because most windows had at most one answer, as on a node whose own link is slow. Not tried: a limit on each node's own probes,
which needs no answers. It could delay the detection of one slow node.

**Open.** No change was kept.

**Test.** `test_link_probes_back_off_while_all_of_them_time_out` and `test_transfer_that_progresses_outlasts_failed_heartbeats` in
`tests/known_issues/test_slow_nodes.py`, both expected to fail.
