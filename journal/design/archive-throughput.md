# The archive's throughput

**Problem.** On 15 nodes in three zones, with the S3 server 30 ms away, the archive copied 3.6 small objects a second, a round of 9 GB at 80 MB/s, and
offloaded 0.2 to 0.5 inputs a second. It waited for round trips:

- A chunk took three reads of etcd, a read of the archive's identity and its write, one after another, while it held one of its node's two permits.
- Four objects were copied at a time, and two offloaded. Each had its own read and commit, and each offload a refresh of the object index.
- Every 10 s all copies drained, and the loop slept for a second.

## Options

| Option | Result |
| --- | --- |
| Pack small objects into one file | Not built: it changes the format, and an erasure would rewrite files. |
| One request per node with many chunks | Not built: it needs a second route during an upgrade, and one slow chunk delays its batch. |
| **Overlap the existing requests, and batch their reads and commits** | Chosen. Bytes bound the transfers instead of counts: 64 MiB per node, and for the cluster 64 to 512 MiB, which follows the throughput. |
| Start 128 requests at once | Failed. On an overloaded machine the coordinator was replaced twice in one copy, and the copy took 24 s instead of 7. With 8 threads it happened too, so the TLS handshakes are the likely cause. The window now adds a call every 20 ms, up to 64. |
| 32 MiB per node | With three nodes that is the former two chunks each. The copy of 1.45 GB took 12.7, 22.0 and 20.4 s, and a trace showed chunks queued for 1 to 2 s. |
| Defer the copies until the round has ended | Not built: it adds the merge's length to the lag. |
| Lower the threads' priority | Not built: a descheduled thread would hold the GIL. |

## Measurements

`benchmarks.archive --round-trip-ms 30`: three nodes, etcd and SeaweedFS on one machine of 32 cores, whose load average from other jobs was 26 to 200. The delay
has no slow start and no loss. Each time includes about 4 s for the archiver's start and its report. Values are the seconds of single runs.

| Work | Step | Before | After |
| --- | --- | --- | --- |
| 200 inputs of 0.13 MB | Copy | 29.7, 36.1 | 7.5, 6.9, 7.0 |
| | Verify | 20.1, 20.8 | 2.6, 2.6, 2.6 |
| | Offload | 84.3, 90.6 | 8.8, 9.0, 8.5 |
| 1,000 such inputs | Copy, verify, offload | Not run | 29.5, 9.1, 33.0 |
| 10 inputs, 1.45 GB in all, link of 240 MB/s (6.0 s) | Copy | 22.0, 21.3, 22.5 | 17.2, 11.1, 19.8, 10.2 |
| | Verify | 10.5, 11.0, 11.7 | 8.8, 7.2, 8.7, 7.2 |
| | Offload | 11.4, 12.5, 14.6 | 10.5, 8.6, 8.3, 8.7 |
| 0.65 GB, link of 12.5 MB/s (52 s) | Copy, verify, offload | 61.9, 54.7, 42.9 | 56.5, 53.8, 42.5 |

Only the runs of small inputs and the last one of 1.45 GB have the gradual start. They also have the nodes' faster transfers, which the runs before lack.

Each change by itself, by removing it from the draft with 128 requests. These are single copies of 1,000 inputs at different loads, so only the first gain is certain.

| Variant | Seconds | The nodes' CPU seconds | Load average |
| --- | --- | --- | --- |
| All changes | 15.9 | 18.8 | 60 |
| The coordinator reads and commits each record alone | 63.0 | 45.3 | 132 |
| Each chunk reads the identity | 32.8 | 31.2 | 152 |
| 8 threads per node instead of 32 | 27.4 | 25.5 | 198 |

Encrypting a chunk of 16 MiB blocked another thread for 8.9 ms, because `+` copies under the GIL. With `bytes.join` it is 3.1 ms.

## The round in progress

A copy costs a node one more send of each byte and about 8 ms of CPU time per MB, including its idle work. A faster archive would take that from the round. So a node that
has moved a chunk for a member or a merge within a second gives the archive at most 20 MB and 40 chunks a second. Fifteen such nodes still fill a link of
300 MB/s. The archive's own reads no longer count as such work, so they no longer postpone third replicas.

| The round of 1.45 GB: all nodes' seconds, CPU / event loop | Uploads | Merge | Highest lag |
| --- | --- | --- | --- |
| No archive | 20.2-23.1 / 12.5-14.9 | 3.2-3.8 / 2.0-2.5 | |
| Before, three runs | 19.6-21.6 / 12.2-13.0 | 5.4-6.4 / 2.8-3.1 | 16.9, 16.0, 21.8 |
| After, three runs | 21.7-25.1 / 13.3-15.5 | 6.2-9.2 / 3.0-4.1 | 16.4, 14.6, 24.0 |
| After, without that limit, two runs | 22.6-25.2 / 14.0-16.0 | 6.3-7.3 / 2.9-3.5 | 16.5, 19.1 |
| With the faster transfers, one run: no archive; an archive | 12.6 / 3.9; 11.8 / 3.2 | 2.1 / 0.9; 2.6 / 0.8 | 9.8 |

The limit shows no gain here, because the overloaded machine held the archive near that rate anyway. It is a bound for a fast server, and unmeasured as such.

## What remains

- Nothing was measured on several machines.
- The coordinator writes and reads back every descriptor itself, so it offloads about 30 inputs a second.
- A merge that computes for a second without moving a chunk does not count as busy.
