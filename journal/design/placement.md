# Placement of chunks

## Problem

A merge of 60 updates of 604 MB reads 36 GB several times. A machine moves 270-430 MB/s (prototype figure),
so on 16 machines each pass over the network costs 5-8 s, as much as the computation. Storing the round is
bound by the fullest disk, so bytes must be balanced too. Then 60 members download the result at once.

## A position per layer and member

The first idea was one node per layer. On paper, 24 equal layers on 16 nodes give each node 3 layer replicas
only if the pattern is exactly 1, 2, 1, 2; one unequal layer puts 4 on some node, a third more. A model with
3 layers needs a second rule that splits by member. I built neither. One formula covers both cases:

    position = (bytes of earlier layers + shift(member) x bytes of the layer) / total bytes

with `shift` the golden-ratio sequence of the member's index. A layer no larger than one node's share has its
first replicas on nodes p and p + 1 and its second on p + 1 and p + 2, so node p + 1 still has it for all
members. A larger layer spreads over several nodes by member. A hash of the member's name would add binomial
noise to the balance, which the index avoids. `tests/storage/test_placement.py` holds the fullest node within
1.2 times the mean for 60 members, 1 to 53 layers and 3 to 16 nodes.

The price: only one node, not two, may hold a layer for all members, so a hedged averaging task fetches part
of its input.

An unreachable node stays on the ring, and its chunks go to the following nodes. Rebuilding the ring in the
middle of a burst would move every layer for the remaining members.

## By layer against whole updates per node

`experiments/placement/` patches in the alternative. Both use the same executor, which runs a task where most
of its input is. An all-reduce written for whole updates was not built; it would move less than this, but a
float64 sum in canonical member order is sequential across members and so across nodes.

Idle 32-core EPYC, 8 local nodes, 16 members x 151 MB, diagonal, shared start, alternating runs:
`python -m benchmarks.round --nodes 8 --members 16 --width 1024 --importance diagonal`. All six digests were equal.

| Placement | Upload (s) | Seal to publication (s) | Bytes between nodes in the merge (GB) | Node peak (MB) |
| --- | --- | --- | --- | --- |
| By layer | 4.1, 4.0, 5.0 | 4.3, 4.1, 4.8 | 0.57, 0.66, 0.53 | 697, 572, 659 |
| Whole updates | 4.6, 4.0, 4.2 | 11.4, 6.6, 7.0 | 5.8, 4.7, 4.8 | 1234, 1094, 1134 |

By layer moves an eighth of the bytes, and wins even on loopback. About 0.3 GB of its traffic is the 101 MB
model itself: once to the coordinator and twice to its replicas.

## Fan-out of the model

The same machine, `python -m benchmarks.transfer --nodes 8 --members 16 --layers 8`, 16 downloads of 134 MB:

| Model on | Download (MB/s) |
| --- | --- |
| All 8 nodes, by 16 MiB range | 2082, 2186, 1871 |
| Two nodes | 743, 753, 800 |

I had planned to copy a new model to every node. Spreading the ranges gives the same parallelism with no
extra bytes before publication. A member that downloads the whole file from one node makes that node fetch
the other ranges once; concurrent requests share the fetch and the cache.

## A primary node per layer

A ViT's classifier with 20,000 classes is 87 MB of a 453 MB update, so it spans three of 16 nodes. Its task fetched a third or more
of 5.2 GB after the seal, and its inspection took 11.7 s. Hedged writes displaced other layers too.

Sharding it was not built. Its inspection adds over the rows of one member and its trained changes over the members of one row,
both in a fixed order, so neither split is local for both.

Now the node at the middle of a span of up to four nodes holds the whole layer. It gets four times as long before a write is hedged.
The price is in the burst, since it receives 5.2 GB against a mean of 3.4 GB. Alternating on the same 16 machines:

| Seconds | First byte to last acknowledgement | Inspection ends |
| --- | --- | --- |
| e9feae8, with updates of 446 MB | 27.5, 28.8, 29.1 | 8.3 in the third |
| Primary nodes, with the [other changes](task-processes.md) | 31.8, 34.7, 34.6 | 5.8, 3.8, 4.4 |

So if all members upload in one instant, this placement moves time before the seal, and by itself may lose a little. It wins when
uploads are spread out, which was not measured.

## Balancing the classifier, and slow nodes

The classifier's primary node stored 1.49 times the mean. In one burst 15 nodes were done after 25 s, and that node after 41 s.

| Placement of the ViT's classifier | Fullest of 16 nodes over the mean, for 20 federation names |
| --- | --- |
| One layer | 1.49 |
| Each 16 MiB block of the weight on two fixed nodes, so that adjacent blocks share one | 1.09 to 1.29 |
| **The weight and the statistics as two layers, the larger centred on its node** | 1.09 |

Row blocks were dropped before they ran on a cluster: with a catalog, members hold their rows in different orders, and matching reads
columns, so every task would have fetched most blocks.

Three more changes came with it. Members send the classifier first, because its tasks take longest. A primary node fetches the chunks that
went elsewhere, in the background. And a second replica passes a node that has a backlog, because a node with a slow link still received
its whole share, and once ended a burst 16 s after all others. That widens the pairs of nodes that share a chunk from 16 to at most 48,
until the third replica exists.

`python -m benchmarks.round --members 60 --spec vit.json` on 16 nodes, first byte to last acknowledgement. Each figure is one run. The
limit is 3.4 GB at the median rate of `benchmarks.machine_limits`.

| Seconds | Links, MB/s | Limit | cba5a95 | Two layers | With the backlog rule |
| --- | --- | --- | --- | --- | --- |
| First machines | 85 to 367 | 17.5 | 24 † | 32.3 | 26 † |
| Second machines; the new version also merges during the burst | 94 to 298 | 28.2 | 39.6 | | 41.6 |

† Read from the nodes' traffic. A mistake in added instrumentation ended the run after the uploads, before its check.

So my guess that balance would shorten the burst is not confirmed, and the target of 1.2 times the limit is missed. On the second
machines, cba5a95 ended with its classifier's node receiving alone. The new version had no such node, but was slower throughout: the
nodes received 62.6 GB instead of 57.3 for 54.4 GB of replicas, they used half as much CPU time again, and two slow nodes finished last. The
round as a whole took 54.7 s against 56.7 s. A primary node must receive and forward its layers whatever its link, and the links differ by
a factor of three to four. Next to try: spans in proportion to each node's measured rate, and a count of the surplus bytes by cause.
