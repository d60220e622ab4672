# Storing a model without collecting it

## Problem

With 60 ViT-B members on 15 nodes in three zones, 4.4 to 5.3 s passed between the last task and the publication, against a limit of 0.9 s.
I expected the collection of 650 MB to be the cause. The logs refuted that: the tail was as long when the hidden layers had been collected 20 s earlier.
Nine nodes with links of 145 MB/s reproduced it, with 4.0 s for the storing alone. The node that had computed the classifier sent three replicas of both the
model's and the refitted classifier, about 370 MB. The collection is the next limit: 650 MB take 4.5 s on the coordinator's link once the tasks take less, they
occupy the event loop that holds the lease, and a successor repeats them.

## Options

| Option | Assessment |
| --- | --- |
| Store each chunk as soon as it is final | Reasoned. The classifier ends last, and its node's link decides. A rejected input would leave an unused object. |
| Hash each file on another node | Reasoned. The model's 405 MB take 2.8 s on one link. |
| Write while assembling, in one phase | Reasoned. It saves about 0.5 s. But an object's id comes from its chunks' digests, which is what keeps retries from filling the disks. |
| **Assemble each chunk on one of its future holders, and pass the SHA-256 state along** | Chosen. A tensor leaves its worker once, and the positions on the ring balance the other two copies. |

`hashlib` cannot export a state. OpenSSL's `SHA256_CTX` is a public structure, so `ctypes` sets its eight words and its length. A SHA-256 in Numba would have been
a second implementation of a cryptographic function, without the CPU's instructions for it. The library must first reproduce a digest of `hashlib`; without one, the
coordinator collects the model as before.

## Measurements

At full size, storing took 2.4 and 3.3 s after the last task in two rounds, and 3.9 s with a zone lost. Before, it took 4.0 to 4.9 s in three rounds on other machines, with slower
uploads. So the gain is about 1.5 s, it is not isolated, and the limit of 0.9 s is not reached.

Nine nodes on one machine, each with a link of 145 MB/s and 30 ms between zones, merged five ViT-B updates. Old and new alternated, at a load of 45 to 150 on 32 cores, so the bytes are
more reliable than the times. The new runs also have [the other changes](merge-latency.md).

| | Collected | Distributed |
| --- | --- | --- |
| Sent by the busiest node while storing, MB | 497 | 277, 234, 296, 259 |
| Received by the coordinator from the seal on, MB | 1,262, 1,035 | 653, 511, 491, 447, 388 |
| Storing, s, at a load of 45 to 85 | 4.6 | 7.5, 3.2 |
| Storing, s, on a machine that was loaded more | 26.6, 21.8, 21.3 | 12.7, 6.8, 7.5 |

The run of 7.5 s at the lower load kept no log, and is unexplained. In the slow collected runs, delegated chunks timed out and the coordinator sent them itself.

What remains is serial: the classifier's 122 MB leave one node (0.85 s), the object's marker takes two requests to the metadata store, and the two other replicas follow.
A classifier that is computed in blocks on several nodes would shorten the first step, and one phase would hide the second.

## What failed

A fixed timeout of 8 s per command. On a machine at a load of 110, all nodes were slow, 18 of 41 chunks timed out together, and the coordinator then sent their replicas alone.
The timeout now counts from the latest reply of any node.
