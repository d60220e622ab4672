# Uploads wait for minutes on a node whose large peer packets are dropped

**Found by.** An independent test of the core.

**Symptom.** With packets over 3,000 bytes dropped between one of three nodes and its peers, four of eight uploads took
over 120 s. No data was lost, and no SDK call failed.

**Cause.** Heartbeats pass, so the peers stay live. A receiver ends a silent stream after 30 s, but only once the request's
headers have arrived. Otherwise the sender's timeout of 120 s applies.

**Tried.** `TCP_USER_TIMEOUT` of 30 s on a separate connection pool for transfers. A write then failed in time when the
receiver's socket dropped the packets, and a slow disk write still succeeded. But in the original case, which drops them in
the sender's output hook, five of eight uploads had no receipt after 80 s. The reason is unknown, so the change was reverted.

**Rejected.** That option on all peer connections could end a merge's channel, because a worker reads no command while it
builds its task graph. The coordinator's `TransferTracker` sees no progress while a socket's buffer drains or the receiver
writes to its disk, so it would fail uploads on slow links and disks.

**Fix.** A write without an answer starts a probe of one jumbo frame, which needs no disk and little bandwidth. If it times out
while heartbeats pass, writes on that link fail at once until a probe passes. Padding every heartbeat instead would cost each of
16 nodes 350 kB/s in each direction.

**Test.** `tests/storage/test_peer_links.py`.
