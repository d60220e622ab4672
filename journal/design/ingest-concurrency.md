# Ingest: one event loop, threads or processes

## Problem and roofline

For each byte of an update, the cluster decrypts twice, encrypts once, hashes twice, validates once and syncs
twice. On the target machines (prototype figures) a disk takes 200-260 MB/s, so a node needs to ingest
100-130 MB/s of updates. SHA-256 runs at 1.57 GB/s per core here, and hashing, validation and fsync release
the GIL, so they run on thread pools. TLS and HTTP stay on the event loop, which is one thread.

All figures are from an idle 32-core EPYC unless noted, with three alternating runs.

## Where the limit is

`python -m benchmarks.transfer --members 6` (6 x 604 MB, TLS, two replicas; the disk took 2.0-3.6 GB/s):

| Nodes | Upload (MB/s) | Node CPU (s/GB) | Of it event loop (s/GB) | Download (MB/s) |
| --- | --- | --- | --- | --- |
| 3 | 522, 563, 479 | 7.5, 7.1, 7.9 | 4.8, 4.5, 5.1 | 1005, 1073, 1045 |
| 6 | 815, 793, 725 | 8.5, 8.6, 9.2 | 5.6, 5.7, 6.2 | 1167, 1126, 1090 |

With 3 nodes the event loops are 83% busy, so they are the limit: 175 MB/s of updates per node, or 350 MB/s
stored. That is above the target disks, and half of this machine's disk. A native profile of the loop on a
loaded machine had no single peak: socket reads 156 samples, the copy into the chunk buffer 127, decryption
87, socket writes 68, encryption 25, and smaller copies in uvloop and aiohttp.

## Options

`experiments/ingest-concurrency/receivers.py` receives and hashes 16 MiB chunks from 16 senders, without a disk:

| Receiver | MB/s | CPU (s/GB) |
| --- | --- | --- |
| One event loop | 633, 647, 625 | 2.2 |
| One thread per connection, blocking TLS | 324, 290, 257 | 5.5-6.9 |
| Two processes | 1214, 1257, 1188 | 2.2 |
| Four processes | 1980, 1964, 1812 | 2.4-2.6 |

- **Threads** were my guess for the cheap win, since OpenSSL runs without the GIL. They are half as fast,
  probably because Python takes the GIL again for every 16 KiB record.
- **Processes** scale. Worker processes inside a node would need their own ports, supervision, and a shared
  memory budget, and would gain nothing while a disk takes under 350 MB/s. So a node stays one process.
  Placement supports several nodes with the same `host`, but `cluster init` does not create such a layout.
- **Reusing receive buffers** (`buffer_pool.py`) raised the isolated receiver on a loaded machine from 406,
  342, 350 to 435, 453, 480 MB/s, and I merged it. In real uploads on the idle machine it made no difference:
  402, 578, 518 MB/s without it and 522, 563, 479 with it (the first table and the download figures in
  placement.md were taken with it). I removed it. A microbenchmark on a loaded machine was the wrong evidence.
- **`readchunk` instead of `read`, without a timeout per piece:** 351, 345, 389 against 406, 342, 350 MB/s on
  the loaded machine. No gain.
- **Forwarding a chunk while it arrives** was not built. It shortens one chunk's latency, but a member has 8
  chunks in flight, so receiving, hashing, forwarding and fsync already overlap, and the loop is the limit.
  Holding the whole chunk means that only validated bytes reach a disk, and that a failed or slow replica is
  replaced without asking the member again.

## Connections

The first version opened one connection per concurrent request to a peer. With 1,000 members at once, the
TLS handshakes starved the loop until heartbeats failed (see control-plane.md). Requests are now limited to
12 per peer and kind. A commit also used to cancel its outstanding list requests once it had enough answers;
that closes their connections, so they now finish in the background. The two changes were made together with
bounds on the metadata calls, and were not measured alone.

## Latency of the event loop

Every stream moved as much per loop iteration as its socket allowed, so an iteration grew with the number of
streams, towards the heartbeat timeout of 1.5 s. `StreamScheduler` now lets 8 pieces of 512 KiB pass per
iteration, separately for members' uploads, peers and downloads. `python -m benchmarks.transfer --members 60
--layers 2 --nodes 2`, two alternating runs at load 30-45:

| | Upload (MB/s) | Slowest health request in it (s) | Download (MB/s) |
| --- | --- | --- | --- |
| Unlimited | 158, 168 | 0.55, 1.06 | 579, 529 |
| 8 pieces | 168, 172 | 0.12, 0.17 | 538, 415 |

Downloads may have become slower; two runs on a loaded machine cannot tell. The idle-machine tables above
predate this change.

## Unsolved: 200 members per node at once, on starved CPUs

`python -m benchmarks.round --members 600 --layers 6 --width 512 --importance diagonal --metadata etcd` (3 nodes,
9.4 MB per update) ended twice with a 60 s timeout of the operator's status call, before and after the change
above. The machine's load was 70-150 on 32 cores, and it was not repeated on an idle one. In a third run,
stopped early, the listen queues held over 600 connections each, TLS handshakes were a fifth of the loop's
samples, a node had 2.0 GB, and uploads advanced slowly.

libuv accepts one connection per listening descriptor and iteration: 200 connections took 200 iterations, and
13 with the socket duplicated 16 times. I guessed that this was the cause and tried the duplicates. It was
worse: 27 chunks were stored, no upload was accepted, and nodes had 1,400-1,700 descriptors and 5.4-6.0 GB
resident. So slow accepting was acting as admission control, and I reverted it. The likely cause is a
feedback loop: the SDK probes a node on a new connection when a request stalls for 1 s, and aborts the
request when the probe is unanswered for 2 s, which adds handshakes and discards received bytes. The run also
shows that memory per connection is outside the budgets below. Next to try: probe intervals and abort
thresholds that grow after each abort, and a limit on open connections.

The first of these was then built: a node's probe interval, abort threshold and connect timeout grow with the
duration of its last answered probes, and a connection's read buffer went from 1 MiB to 256 KiB. With both, the same
600 members on 4 separate nodes finished: 54 s to the last receipt, and 3.0 GB on the fullest node. The failing
set-up (3 nodes on one overloaded machine) differs, so this does not show that the change was the cure. Nodes still
have no limit on open connections. [lease-timeout.md](lease-timeout.md) later found the cause.

## Memory

Each source of buffers has its own budget: members 1 GiB, peers 384 MiB, fetches 256 MiB, cache 512 MiB. With
one shared budget, two nodes full of members' chunks would each wait for the other to accept a replica.
With 60 members x 101 MB at once on 3 nodes, the peak was 1.5 GB, and hedged writes added 2% to the stored bytes.
A review found one unbounded path: each slow downloader kept its 16 MiB chunk alive after the cache had
evicted it. A downloader now holds a copy of 512 KiB.
