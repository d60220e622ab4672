# Faults at the limits

## Questions for many machines

One machine cannot hold 15 nodes with a model of 950 MB, has no round trips, and cannot lose power. These questions need a cluster:

1. Do consecutive rounds with 200,000 changing classes keep every promise in three zones, with a quarter of the members absent, some late or on slow links, and faults at the peak?
2. Do they on nodes that have just the memory and disk that admission accepts?
3. Do rounds of 1,000 members with trained updates keep them under the same faults, and does the model learn?
4. How long do slow voters hold a sealed round?

## Method

Commit 1f04656f ran on 15 nodes in three zones, 30 ms apart: ten with 4 cores and 16 GB, and five with 2 cores and 8 GB. Each had a disk of 8.4 GB, with
`--keep-inputs 1 --keep-versions 3` and no archive. The machines are virtual, and their traffic passes through tunnels on their cores.

- **Large:** 60 members, ViT-B/16 with 200,000 named classes, of which 1,000 were added and 1,000 retired per round. The updates were synthetic 8-bit changes of
  each member's own rows, with reference features that make the merge run its checks.
- **Many:** 1,000 members, each of which trained the network of examples/numpy_member.py on 50 to 500 skewed samples. It ran beside rounds 4 and 5 of the other.

The members ran independently on 12 machines. In each round a random quarter was absent, and 5% waited until the round had ended. Another 5% were throttled to
50 Mbit/s. The quorum was 55%. Each member recorded its reads of the latest version, downloads, uploads and waits.

A throwaway checker, which imports nothing from the product, compared that record with the manifests: receipts against inputs, no input in two versions, the
quorum, no seal before the deadline, missing members, `objective <= unaligned_objective`, one digest per version, each download's SHA-256, and no read of an
older version than any earlier read. It was not tested with planted violations, and it covers none of the other promises.

## Results

No call failed, and the checker found no violation in 1,180 and 26,677 records. All eight versions of the 1,000 members and the last large one replayed on the
cluster with their digests; retention had removed the inputs of the other large ones.

| Large round | Inputs (late) | Faults | Seal to publication, s |
| --- | --- | --- | --- |
| 1 | 37 (0) | None | 87 |
| 2 | 40 (4) | Slow disks in the burst. In the merge, a node lost power, one zone was cut off twice, and another lost power three times. | 437 |
| 3 | 50 (4) | Two voters had 30 IOPS, a node lost power in the merge, and a third voter stayed down. | 453 |
| 4 | 39 (1) | A zone lost power in the burst. In the merge, the coordinator was paused and a zone was cut off. | 262 |
| 5 | 44 (4) | All 15 nodes lost power before the burst. | 120 |

The 1,000 members' rounds had 676 to 731 inputs, up to 82 of them late. They published 5 to 19 s after the seal, and 29 s after the deadline with a zone cut off.
The held-out accuracy rose from 94.2% to 95.1%.

## What it found

- **A slow takeover repeated a finished merge** in round 3. That is [fixed](../bugs/slow-takeover-repeats-the-merge.md), but the run was not repeated.
- **Slow voters stay voters.** In round 3, etcd had no leader for about 25 s while the dead voter was replaced, and single reads took 8 to 20 s. Ten healthy
  nodes were not voters. The merge took 179 and 186 s, against 78 to 132 s in rounds 1 and 2.
- **Two coordinators resigned for a slow link that no fault had caused**, both in round 3. One was storing a model of 950 MB.
- **A node of 16 GB had 84 MB left** in round 4, after its full disk had made it keep results in memory. No process was killed. That is [partly fixed](../bugs/full-disk-merge-memory.md).
- The disks had as little as 131 MB free. Writes moved to other nodes, and no upload failed.
