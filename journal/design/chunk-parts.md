# Chunks in parts, for distant links

**Problem.** With 1% loss and a round trip of 150 ms, loss-based congestion control gives a connection about 120 kB/s. A chunk of 16 MiB then takes
140 s on any number of streams, and the target for 126 MB is 90 s.

`python -m benchmarks.client.lossy_link` delays and drops real packets on a TUN device: 50 Mbit/s, 150 ms, and 1% loss each way. The update has 118 MB
in chunks of 16 MiB. **The figures are for Reno**, because the machine did not permit CUBIC in a network namespace. By the formulas, CUBIC behaves like Reno at this
loss rate. The load average was 120 to 280 on 32 cores, and the runs overlapped.

| Option | Upload, s | Download, s |
| --- | --- | --- |
| Whole chunks, on 8 and 4 streams | 163 | 333 |
| The same with BBR on both ends | 37 | 23 |
| Parts of 1 MiB, on up to 32 streams | 48, 41 | 78, 66 |
| **The same, without stale connections** | 47, 48, 40 | 53, 56, 54 |
| The same, down for 30 s in every 130 | 145, 143 | 102, 114 |
| **The same, with retransmissions at least every 10 s** | 107, 100, 112 | 98, 85; 44 between two outages |

- **BBR** is best, but a process without privileges can select it only where its module is loaded. The manual recommends it.
- **Smaller chunks** would change the stored layout, and multiply the fsyncs of every upload.
- **Parts** cost a request and a metadata read each, so they need a round trip of 20 ms, and [measured loss](#parts-only-after-loss). The round trip is the kernel's minimum. The duration of a request or of a first
  part would also select parts on a busy node, where they cost most.

## Parts have no state of their own

A node keeps them in memory, within the budget for uploads, and the request that completes a chunk validates and stores it as usual. If a part fails,
or the others expire, the commit answers `chunks_missing`, which the SDK already handles. After three such restarts it sends whole chunks.

Behind a public address, connections reach different nodes, so uploads keep whole chunks. Forwarding each part to the chunk's first holder would lift that limit.

## A stall under overload

The first version chose a node for each part. One `node_overloaded` then moved the remaining parts of all chunks to other nodes, each abandoned chunk held its buffer for
120 s, and that caused more refusals. Now a chunk keeps the node of its first part and is given up after a failure, and a node discards a chunk that has had no request for
2 s if another waits for memory. The two changes were measured together, with 8 members of about 100 MB on three nodes with a budget of 128 MiB:

| | Seconds for an upload |
| --- | --- |
| Whole chunks | 45 to 54 |
| A node for each part | Not all had ended after 180 |
| **A node for each chunk** | 37 to 57 |

## Stale connections

- A node closes an idle connection after 30 s. With 32 of them and a long round trip, a request often met that close. It counted as an interruption, and halved
  the stream count for the rest of the download.
- After an outage, a commit waited 55 s on a pooled connection for its first retransmission, while probes on new connections succeeded.

The pool now drops a connection that has been idle for 25 s, or whose retransmission timeout is 5 s.

## Outages

Single parts waited out TCP's backoff, up to the stall timeout of 120 s. Aborting them sooner would mark their node as failed, and send the retry to a node without the
other parts. Both ends set `TCP_RTO_MAX_MS` instead, which needs Linux 6.15.

On a link that was down for 30 s in every 60, the upload took 784 s in whole chunks and 445 s with the first version of parts. With 20 s between outages, an upload without
the option was stopped unfinished after 4 minutes, and one with it took 208 s.

With a node for each chunk, and eight streams after an outage, uploads took 39 s without outages, 75 s with one, and 105 s with 20 s between outages, in one run each.
Downloads with 20 s between outages still advanced when they were stopped, and were never run to their end.

## Parts only after loss

**Problem.** Every member of the main job is 30 ms from the nodes, on a link without loss, so all of its transfers used parts. Its downloads took 9 ms of a node's
event loop per MB, against 1.4 on one machine. `python -m benchmarks.client.member_transfers --round-trip-ms 30 --nodes 6`, for one ViT-B member:

| | Requests for data | TLS handshakes | The member's CPU seconds |
| --- | --- | --- | --- |
| Upload in parts | 148 | 59 to 67 | 1.9 to 2.0 |
| **Upload in whole chunks** | 26 | 13 to 14 | 1.3 to 1.5 |
| Download in parts | 148 | 82 to 92 | 2.7 to 2.8 |
| **Download in whole ranges** | 13 | 6 to 7 | 1.6 to 1.8 |

| Option | Assessment |
| --- | --- |
| Start in parts, and stop after a quick one | Not built. A new connection's first part is often quick on a lossy link too, and one whole chunk then costs 140 s. |
| Start whole, and split when a stream is slow | Not built. In the main job's burst, a stream carries 0.6 MB/s because the nodes are busy. |
| **Start whole, and split when a stream is slow and the kernel's loss rate explains that** | Chosen. `client/packet_loss.py` applies the formula of Mathis et al. to the last 10 s. |

A download continues at its offset. An upload repeats its unfinished chunks, of which a lossy link has carried little. A receiver sees only segments out of order, which
overstates the loss, so a slow download with any congestion also uses parts, as before.

Detection costs a lossy upload a few seconds, so parts now start on four streams instead of two. On the link of the first table, with Reno and seeds 0 to 2:

| Seconds | Upload | Download |
| --- | --- | --- |
| Parts from the start | 42, 42, 43 | 44, 44, 52 |
| Parts after loss, from two streams | 49, 51, 51 | 46, 42, 48 |
| **From four streams** | 42, 45, 48 | 40, 35, 40 |

### A receive window that did not grow

The first version made that download slower: 9.6 to 11.9 s instead of 5.1 to 6.9. `ss` showed receive buffers that stayed at 128 KiB, and a window of 80 KiB. It happened with an MTU of
60,000 and not with 9,000, and not on the nodes, which read 256 KiB at a time. The likely cause is that Linux subtracts the unread bytes from its measurement, and OpenSSL reads 16 KiB of a
large segment at a time. The 32 streams had hidden it. The SDK now raises `SO_RCVLOWAT` to 2 MiB for a moment, which grows the buffer and leaves the autotuning on.

| 117 MB at 30 ms and 145 MB/s, seconds | Before | After |
| --- | --- | --- |
| MTU 60,000, BBR | 12.1, 13.1, 10.3 | 1.5, 1.2, 1.2 |
| MTU 60,000, Reno | 7.0, 2.3, 5.5 | 1.6, 1.4, 1.6 |
| MTU 9,000, BBR | 1.5, 2.1, 2.0 | 1.6, 1.5, 1.4 |

### Together

The same benchmark with three nodes and an MTU of 60,000, at a load average of 60 to 100. Three runs alternated, and each figure is a run's median member. The new SDK also computes
the sketch during the upload, and asks a holder for the header ([transfer-limits.md](transfer-limits.md#the-members-own-work)).

| | Upload, s | Its CPU s | Download, s | Its CPU s |
| --- | --- | --- | --- | --- |
| Before | 7.1, 4.8, 5.5 | 2.0, 1.8, 1.8 | 4.6, 5.0, 4.8 | 2.3, 2.5, 2.4 |
| After | 3.5, 3.7, 3.5 | 1.4, 1.4, 1.4 | 2.5, 3.0, 2.6 | 1.5, 1.7, 1.5 |
