# A burst of 1,000 small uploads

## Problem

With 1,000 member processes and updates of 0.13 MB, the 99th percentile to a receipt was 4 to 7 s against a target of 2 s. One
upload took six requests on two TLS connections, three requests between nodes and two etcd transactions. Parsing, hashing and
validating it take 3 ms on one core, but the nodes spent 54 ms on it.

## Each change

`experiments/small-uploads/burst.py` on an idle 32-core machine: 300 uploads at once on five nodes. The first two rows alternated
three times. The others ran on a second machine, and each row with "without" ran once.

| | Slowest upload, s | Nodes, CPU ms per upload | etcd | SDK |
| --- | --- | --- | --- | --- |
| cba5a95 | 3.9, 3.4, 3.3 | 58, 55, 51 | 35, 33, 35 | 72, 47, 44 |
| One request, and group commits | 2.7, 2.7, 2.3 | 41, 44, 37 | 16, 14, 13 | 34, 34, 32 |
| All four changes below | 1.9, 1.8 | 29, 27 | 11, 11 | 29, 27 |
| Without validation on the event loop | 2.7 | 41 | 13 | 31 |
| Without group commits | 2.0 | 32 | 20 | 29 |
| Without joined shard listings | 1.9 | 29 | 15 | 27 |

- **One request.** The SDK sends an update under 1 MiB to the existing route for whole files, and the signed receipt returns in a
  header. The node keeps one replica and knows where it wrote the other, so the commit asks no node. The pending record stays,
  because the deletion of orphans relies on a record that precedes the first replica.
- **Validation on the event loop** below 256 KiB. This was the largest single gain, and I had not expected it: the functions took
  3 ms alone, but on threads every hash and NumPy call passed the GIL.
- **Group commits.** A node joins the guards and writes of concurrent upload transactions. If a guard fails, each is repeated alone.
  Other transactions are not grouped, because audit entries and backup holds are ordered by revision.
- **Joined shard listings.** After a burst, each node listed up to 256 shards of object records one by one.

The last two save etcd's time; one run cannot show a gain in latency. Not measured alone: nodes without an etcd member choose a
random voter instead of the first, and the API issues no TLS session tickets (3.3 to 2.2 ms per handshake on a loaded machine).

## On 16 machines

`python -m benchmarks.round --members 1000 --layers 3 --width 64 --rounds 2 --check manifest`, with 16 nodes of 8 cores and 12 member
machines of 4, alternating. Each version repeated its digests. The new version also has that day's changes to the merge and the executor.

| Seconds | Round | cba5a95 | New |
| --- | --- | --- | --- |
| Upload call, median | 2 | 2.4, 1.8, 2.1 | 1.2, 1.2, 1.2 |
| Upload call, 99th percentile (target: 2) | 2 | 3.9, 3.9, 3.4 | 2.5, 2.3, 2.5 |
| | 1 | 10.5, 9.5, 8.8 | 7.7, 8.7, 9.0 |
| Start to last acceptance | 1 | 7.4, 6.0, 6.8 | 4.6, 4.5, 3.7 |
| Last acceptance to publication (target: 3) | 1 | 9.7, 7.6, 7.1 | 7.5, 8.4, 6.8 |
| | 2 | 14.4, 13.3, 10.2 | 11.3, 14.4, 14.2 |

Both targets are missed.

- Round 1 measures the member machines. A process's first upload takes 0.3 s of CPU time, against 0.02 s for its second: it imports
  `cryptography` and builds its validators. 83 processes share four cores.
- In the last profile, TLS handshakes were half of the event loop's samples. A request that takes over 1 s makes the SDK probe the node
  on a second connection, which adds handshakes when the node is busiest. The benchmark's 12 status polls, 20 times a second, add load too.
  Next to try: a later first probe, which would slow the failover from a paused node.
- Publication did not improve. Each update is one chunk, so every task needs all 1,000 chunks, and the tasks run on one to three nodes.
  Each of the first tasks takes 3 to 4.8 s, while its node fetches 133 MB and copies it to every task process. Returning chunks to a task in
  batches, in one system call each, did not change the total. Another 1.3 s pass between the seal and the merge, and round 2's data
  also needs the alignment, which takes 5 to 8 s. Next to try: fetch each small chunk at its acceptance into one file that the task
  processes map.

## Updates of 3 MB with 200 tensors

Such an update has 718 keys, and a descriptor of 110 kB. It is one chunk, but two nodes each read that descriptor and planned the upload. In a profile of the loops,
descriptors and plans took 30%, handshakes 9% and calls to etcd 11%.

A throwaway script made 100 uploads to a federation of 1,000 members on three nodes, at a load of 120 to 160. The CPU seconds include 23 to 38 s of idle work.

| | Event loops | Nodes | etcd |
| --- | --- | --- | --- |
| In chunks | 16.1, 17.8 | 20.7, 22.8 | 11.9, 13.0 |
| **One request below 4 MiB** | 12.5, 15.5 | 19.7, 24.2 | 9.5, 11.5 |
| The same, validating tensors under 8 KiB on the loop | 19.6 | 23.5 | 11.1 |

I expected the last row to repeat the gain of the small updates above, and it did not. Next to try: share the validation and the layout among updates with equal
entries, which take 7 of the 15 ms that a descriptor needs.
