# Where a full-size round spends its time

## Questions for many machines

On 32 cores, the nodes and the members share one disk and the CPUs, and no byte crosses a link. That leaves these questions:

1. With 60 ViT-B members on 16 nodes of 8 cores, what bounds each phase, and does the version follow the last receipt within 8 s, or within 15 s if a node is lost?
2. Where does the system break with 300 M parameters and 200,000 classes, with 1 B parameters, and with 1,000 members?

The targets name 16 nodes. The members need their own machines, or they would compete with the nodes again.

## The table

60 ViT-B members with 20,000 classes and updates of 149 MB, on 16 nodes and 12 member machines of 8 cores, with three replicas. The commit is 23098764.
`benchmarks.round.phases` printed these figures from samples of every machine, five a second. This is the third of three rounds, which took 70, 56 and 49 s.

| Phase | Time, s | Limit, s | Half, 90%, last, s | Nodes until 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Uploads, by member | 24.9 | 5.6 | 21.7, 23.6, 24.9 | CPU 31%, **event loop 68%**, 85 MB/s in and 61 out, disk 6%, waiting 3% | Every update has chunks on every node, so all wait for the slowest node |
| Tasks, by node, from the last receipt | 12.4 | 2 | 3.7, 12.4, 12.4 | CPU 20%, event loop 20%, 8 MB/s each way, disk 1%, **waiting 48%** for other nodes' tasks | More work: a few long tasks, each on one node. Short selections follow on others. |
| Collecting and storing | 3.5 | 0.5 | One coordinator | Not sampled separately | The coordinator receives and hashes the whole model |
| Downloads, by member | 8.2 | 1.9 | 4.3, 7.2, 8.2 | CPU 13%, event loop 37%, 82 MB/s out, disk 2%, waiting 24% for requests | A slower machine: one member machine had 45% stolen time |
| **All** | **49.0** | **10** | | | |

One upload took 21.7 s at the median and 24.6 s at the 99th percentile. A machine *waits* in a sample with under 10% CPU and disk time and under 5 MB/s.
The shares overlap, because a machine computes while it sends. The long tails are 1.3, 0 and 1.0 s; the tasks' tail begins at the half, and is 8.7 s.

The limits use the medians of `benchmarks.machine_limits`, 299 MB/s for a link and 867 MB/s for a disk:

- Uploads: 60 x 149 MB x 3 replicas / 16 nodes = 1.67 GB per link, 5.6 s. The disks need 1.9 s.
- Tasks: about 250 core-seconds on 128 cores. That takes the merge's present CPU time as unavoidable.
- Storing: three replicas of about 650 MB over 16 links, 0.4 s.
- Downloads: 60 x 148 MB / 16 links.

The round is at 5 times the limit. The round of 70 s had one node with 41% stolen time, which others briefly found unreachable; its uploads took 53 s.

## The first run, and each change

| Commit | Change | Uploads | To publication | Downloads |
| --- | --- | --- | --- | --- |
| 406d207a | | 52 | 28 | 9 |
| | The benchmark's 12 machines poll the status 20 times a second, not 240 | 28, 42 | 34, 27 | 8, 8 |
| ad4525b9 | Tasks stay with their inputs; the classifier has primary nodes; a data disk under 85% full | 27, 24 | 13, 18 | 9, 10 |
| | A smaller job document; [first hops and downloads](transfer-limits.md); [the classifier's parts](classifier-shards.md) | 20, 35 | 19, 13 | 10, 10 |
| 87d2d8f0 and the same transfers | Recorded replicas replace predicted ones at the seal | 29, 19 | 12, 14 | 7, 6 |
| 23098764 | | 53, 33, 25 | 8, 14, 16 | 9, 9, 8 |

Stolen time moves the uploads by more than any change did, so only the gain in publication is established. Changes in one row were not timed apart.

**Moved tasks.** Each node fetched about 1 GB after the seal. I first blamed the placement, but a simulation with the real graph and scheduler showed a holder
for every backbone layer. A log of the decisions showed tasks of 0.2 s that were stolen or hedged onto nodes without their 300 MB. Those fetches slowed the holders,
whose tasks then became overdue too. Now a task moves only if its fetch is shorter than its computation, and a hedge that fetches needs a holder that completes nothing.
The nodes then received 0.2 to 0.3 GB each, the version included.

**The classifier.** Its 8-bit weight fits one block, so it was no longer placed apart. With the statistics it spanned over four nodes and had no primary node.
In the simulation, its tasks' best node lacked 460 to 520 MB, and now lacks none.

**The graph.** Building it took 2.9 CPU s on one loaded machine. Translating each block of reads once gave 2.2 s, and no garbage collection with shared tensor
entries 0.8 s. The job document fell from 4.3 to 0.8 MB. On the cluster, the first task starts after 4 to 5 s instead of 6 to 7.

## Beyond the reference size

| Case | First run | Cause | Change | Then |
| --- | --- | --- | --- | --- |
| 1,000 members, 3 MB each | **No version**: each coordinator lost its lease | The scheduler summed 1,000 chunks for every decision, on the event loop; decoding the descriptors took 13 s | Shared sums per group of chunks; descriptors are not validated again | No version after 160 s |
| | | 3 GB of inputs cycled through a cache of 2 GiB | Chunks in files do not count | 48 s to publication |
| 304 M parameters, 200,000 classes | Unfinished after 170 s | Rows that a member lacks counted as distance, which forced a full alignment | [Fixed, and sharded](classifier-shards.md) | 86 s |
| | | One fused task of 50 normalisation layers fetched 8 GB | Large models are not fused | 74 s |
| | | Not isolated: that run also had a node with 36% stolen time | Those of the next row | 45 s, 9.3 GB |
| 1.0 B parameters, 12 members | 489 s, 13 coordinator changes, 31 GB | Hundreds of concurrent result fetches saturated the coordinator's loop, which looked like a slow link | At most 16 fetches; result files from half of the memory | 61 s, 5.3 GB |

On one machine, these changes gained nothing: 30 members took 49, 62 and 51 s, alternating with 52, 50 and 61 s for 97d39543. To publication, it was 16, 26 and 16 s against
13, 13 and 25, so that phase may have become slower there.

## What stands in the way

1. **One event loop moves all of a node's bytes.** It takes 4.2 to 4.8 ms per MB, so a node stops at about 200 MB/s in and out together, with 70% of its CPU idle.
   Threads and aiofastnet [gained nothing](transfer-limits.md). Untried: several processes behind a node's ports.
2. **The placement is static**, so the slowest machine receives its full share. Untried: spans in proportion to measured rates.
3. **The graph is built in the node's process**, beside the loop, and again for the tasks: 4 to 5 s before the first task.
4. **A layer is one task on one node**, and the longest take 7 to 12 s.
5. **The coordinator hashes every file**: 3.5 s here, and 15 to 30 s after the last task with 2 to 4 GB models.
6. **A small update is one chunk**, so a task cannot fetch only its layer: 27 of the 48 s with 1,000 members.
