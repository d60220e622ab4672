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
- **Parts** cost a request and a metadata read each, so only a round trip of 20 ms turns them on. That is the kernel's minimum. The duration of a request or of a first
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
