# Commit, repair and deletion of replicas

## Problem

An acknowledged upload must be on two hosts, and stay so through lost nodes, empty or old disks, corrupt
files and drains, while clean-up runs concurrently and any node may be paused at any time.

## Who knows where a chunk is

| Option | Verdict |
| --- | --- |
| A metadata write per chunk | 48 transactions per full-size update, and stale after a disk is replaced. |
| Signed receipts that the member returns at the commit | A member that restarts loses them, and they are stale too. |
| Ask the nodes at the commit | One request per node. It also answers "what must I resend". Chosen. |

Only the last was built. The sums of squares for screening are in each replica's header, so they survive with
the chunk and the commit reads no payload. A file can be visible before its directory is synced, so a listing
syncs the directory first if such a rename is in progress, and so does a starting node.

Locate, copy, record is then the only repair procedure: the commit, a lost node, an empty disk, an old disk,
the scrub, a drain and the third replica differ only in what triggers it. A restored disk keeps its disk id,
so each node compares its files with the records; it lists the files after reading the records, or a fresh
commit would look like a loss.

## Deletion

Comparing a disk with the list of live objects would delete an upload whose commit is in flight, and would
delete everything after a metadata restore. So deletion needs a tombstone, under the same key that the commit
requires to be absent. Tombstones are never removed, at a cost of one small key per deleted object.

## Mistakes found in review

- A repair marked a chunk as missing when no reachable node had it. A node cut off from its peers but not
  from etcd would mark everything, the others would clear it, and so on every 2 s. Now all recorded nodes
  must have answered.
- A repair with a stale node view would take a node's new disk id for an old one and drop a valid location.
  It refreshes the view first.
- A drain that trusts the other replicas' headers can give up the last intact copy. It hashes them first.
- I first counted a chunk as lost when its nodes had new disks. An unmounted volume looks the same, and the
  rejection would write a tombstone for recoverable data. Only the operator's declaration counts.

## Verification of reads

Trusting the hash taken at the write misses decay on disk, and hashing for every task repeats 10 ms per
chunk. A node hashes a replica at its first use and trusts that for 60 s while the inode and file times are
unchanged. The remaining window is a page that is evicted and read back wrong within that time. The hash goes
through `pread`, because a media error in a memory map is a SIGBUS.

## A failure during the burst

One run each, on a machine at load 25-30 of 32 cores: `python -m benchmarks.round --nodes 5 --threads 2
--metadata etcd --members 16 --layers 12 --width 1024 --importance diagonal --fault-after-seconds 1 --fault ...`.
No SDK call failed, and the three digests were equal.

| Fault | Last acknowledgement (s) | Publication (s) | Ratio |
| --- | --- | --- | --- |
| None | 4.2 | 6.5 | |
| SIGKILL | 5.7 | 8.2 | 1.26 |
| SIGSTOP | 6.3 | 9.5 | 1.47 |

A write is hedged as soon as its node misses a heartbeat, and otherwise only after 4 s and four times the
recent mean. The long delay is a precaution, not a tuned value: in a burst all disks are slow, and hedges
would add writes and break the placement. Repair waits 30 s for the same reason.

## The third replica

A design review asked whether the replica that an idle cluster adds earns its code: about 55 lines, and half as many bytes
again on disks under 70% full. `experiments/replica-repair/third_replica.py` stores a 400 MB model on real nodes, and counts the
sets of disks that hold all recorded replicas of some chunk.

| Nodes | Fatal pairs, two replicas | Three replicas | Fatal triples, two replicas | Three replicas |
| --- | --- | --- | --- | --- |
| 3 | 3 of 3 | 0 | 1 of 1 | 1 |
| 5 | 5 of 10 | 0 | 10 of 10 | 5 |
| 16 | 16 of 120 | 0 | 208 of 560 | 16 |

The copies took 4 to 7 s on a loaded machine. A model is spread over the whole ring, so any two neighbours are fatal, and for every
version at once. A version with pruned inputs cannot be computed again. The same holds for one lost disk and one corrupt replica that
the scrub has not reached. So it stays. Writing three replicas before the receipt would remove the idle rule, but add half to a burst
that the network limits.
