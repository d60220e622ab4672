# What limits a round's uploads and downloads

All figures are from 4 local nodes on a 32-core Xeon with a load average of 40 to 120. None was repeated on an idle machine.

## Downloads: one node served most ranges

A record lists a chunk's replicas by name, and the SDK asks the first URL of a range. With three replicas on four nodes, the first node
is first for three quarters of the ranges, the second for the rest, and profiles of the other two had no download. With two replicas, the first
node's share was one half, so the third replica of a version made downloads slower.

`storage/read_balance.py` now puts first the holder with the fewest assigned bytes, and a node with a slow link last. Ties depend on the member,
which spreads a model of one chunk too. A shuffle in the SDK would not help earlier SDKs, and could not avoid a slow link.

The SDK also ran its only fsync after the last byte, which took 1.5 s of a 10 s download. A thread now syncs while ranges arrive.

`python -m benchmarks.round --spec vit.json --members 10 --nodes 4 --threads 2 --metadata etcd --check manifest`, with whole downloads of
406 MB, alternating. All nine digests were equal.

| Slowest download | Seconds |
| --- | --- |
| Replicas by name | 13.0, 13.8, 14.2 |
| Balanced | 7.7, 8.0, 7.1 |
| Balanced, with early syncs (chosen) | 7.4, 6.9, 3.9 |

The load fell during the last run, so the gain of the early syncs is uncertain.

## Rooflines

Event loop times are from `python -m benchmarks.transfer --nodes 4`. The last column is arithmetic for 30 members.

| Phase | Resource | Cost | Lower bound |
| --- | --- | --- | --- |
| Download of 406 MB | Four event loops | 1.4 s/GB | 4.3 s |
| | The members' shared disk | 2 GB/s | 6.1 s |
| Upload of 453 MB | Four event loops | 5.2 s/GB | 18 s |
| | The disk, two replicas | 2 GB/s | 14 s |
| Upload of 150 MB (8-bit changes) | Four event loops | 7.0 s/GB, in a round on etcd | 7.9 s |

## Uploads: the event loop

With 30 members, the busiest event loops ran 85 to 93% of the time. `perf` gives the C library 31% of their samples, almost all in seven copies and
fills of each byte, libcrypto 26% and the interpreter 19%. No single cause is large, and these options remain, in single measurements:

- **aiofastnet 1.2** as the listeners' transport lowered the loops' time from 5.2 to 4.0 s/GB for uploads, and from 1.4 to 1.1 for downloads.
- **Balanced forwarding.** The four nodes received 880 to 978 MB, but forwarded 515, 667, 1 and 687 MB. Their loops took 3.2, 3.6, 1.9 and
  3.7 s, so equal shares would save 16%. That conflicts with the order in [placement.md](placement.md), which was chosen for slow links.
- **`readchunk` instead of `read`** would save one copy, 4 to 5% of the samples.

A later test of only the loop sent and received 1.3 GB in one process, three times alternating at a load of 250. It took 2.3 to 2.6 CPU s/GB with uvloop's transport,
1.8 to 2.5 with aiofastnet, and 2.2 to 2.6 with aiofastnet and reused buffers.

**aiofastnet was rejected** (`experiments/transfer-limits/aiofastnet.patch`). In two rounds each on 16 machines, the loops took 4.7 and 4.2 ms per MB with it, and 4.8 and 4.2 without.

## Uploads: a slow first hop

On 16 machines with three replicas, a machine with 30% stolen time received its full share from the members, and then forwarded 1.1 GB for 20 s after the others had ended.
A first hop moves a chunk three times, and another holder once.

| Option | Assessment |
| --- | --- |
| The node refuses a chunk | The body is already on its way. |
| The member counts its own requests to each node | It has only two chunks for each, so it learns too late. |
| The second holder forwards the third replica | It saves one of three transfers, and none with two replicas. |
| **Heartbeats carry each node's buffered bytes, and responses pass them on** | Chosen. The member picks among the chunk's holders, so the placement stays. |

## Downloads: one step after another

A member with the base fetched the change and synced it, decoded the model, fetched the classifier, hashed the file and synced it. The last four now overlap, the change is
not synced, and decoding writes blocks of 512 KiB. Decoding and hashing take 0.2 CPU s each per 100 M parameters.

Both changes ran together on 16 machines with 60 ViT members, two rounds each. They concern different phases.

| Seconds | Without | With |
| --- | --- | --- |
| To the last receipt | 27.1, 23.8 | 20.1, and 34.9 with one machine at 35 to 50% stolen time |
| Median download | 4.5, 9.1 | 3.7, 4.4 |

The rounds vary too much to prove the gain in uploads. The loops remain their limit.

## The member's own work

`python -m benchmarks.client.member_transfers` on loopback, with py-spy, for ViT-B with 20,000 classes:

| Call | CPU s | Largest parts | Written |
| --- | --- | --- | --- |
| `upload` | 1.35 | The sketch 0.7, TLS 0.3 | 17 MB, 5 fsyncs |
| `wait_for_version` and `download_model` | 1.7 | TLS, hashing, writing, and 0.2 for decoding | 406 MB, and 85 MB that are not synced; 36 to 55 fsyncs |

- The sketch preceded the first request, so no member of a burst sent anything for that time. A thread now computes it during the transfer, and the commit still waits for its file.
- The model's header came from any node. On 15 nodes, four of five lack that chunk and fetched its 16 MiB first. The requests now go to a holder.
- A distant link used [small parts](chunk-parts.md#parts-only-after-loss) without need.

The first two were not timed by themselves.

On one machine, the disk limits the downloads. Four writers of 400 MiB each took 1.2 to 1.5 s with the SDK's pattern, and 1.2 to 1.3 s with preallocation, aligned blocks of 2 MiB and an fsync per 64 MiB,
so the pattern stays. At those 1.3 GB/s, 30 members need 9 s. Without the fsync, a power loss could leave a damaged file under the output's name.

Decoding the change while it arrives would start those writes an estimated 1 to 2 s sooner. It was not built: a corrupt range of the change would then cost most of the model.

## Left

- The classifier is 62 of the 148 MB that a member downloads. Quantising it needs a last step of the merge, before the guard.
- The first 6 s of a burst move half as many bytes as later ones at the same loop time. Handshakes and descriptors are the likely causes.
- Sending could leave the loop, because one `SSL_write` takes a whole buffer without the GIL. Receiving cannot: Python reads one record per call.
