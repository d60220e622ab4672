# Retention, and what a restart hashes

## Problem

A year of 208 rounds stores 60 x 400 MB x 208 = 5 TB before replication. `prune` needed an operator, and nothing removed a model.
`cluster nodes --wait` hashed every replica on every node, so a rolling restart of 16 nodes read all disks 16 times.

## Removing versions

| Question | Options | Choice |
| --- | --- | --- |
| Shared tensors | A reference count per object; or a listing of the remaining versions before each deletion | The listing. A count would have to be built for stored versions, and written by every publication and rollback. A new version shares only with one that is not removed, so a listing cannot miss a reference. |
| A rollback or approval races with the removal | A grace period; or guards | Guards. The removal reads the federation's record, and those commands read the retention record, so one of the two starts again. |
| Bases of late updates | Every version that was the latest within a week; or a fixed number | At least five versions, which is that week at the default limit. With a limit of 1,000 rounds, the week would keep everything. An older base is refused at the start of its upload, before it is removed, so no merge loses its base. |
| `--keep-versions` alone | Keep all bases, so that it does nothing; prune the inputs too; or let old replays fail | Old replays fail. No input goes without its own option. |
| A repeated merge whose predecessor's base is removed | Keep every undone merge; or assume the worst | It counts as a lost merge, and gets that noise. |

A file stays whole while any tensor of it is shared.

## What else grew

`benchmarks/growth.py` sums the metadata by the kind of record. The goal was at most 10% after round 50, apart from manifests, receipts and the
catalog. Over 208 rounds of 8 members, a node's memory meets it (8%), and so do the chunks (10%, while the catalog adds 16% to a model).
**The metadata misses it.** It grows by 7.5 kB a round of those three kinds, and by 4.1 kB of others, or 10.6 kB with an archive. etcd's
memory grows by 20%; the shares of the kinds in that were not measured.

The first whole run showed 88% for etcd's memory and 13% for a node's:

| Cause | Evidence | Change |
| --- | --- | --- |
| etcd was still filling its log of 15,000 entries, which lease renewals do within an hour | 20% once 40,000 small entries precede each sample | The benchmark writes them. |
| Cached upload plans kept each spec for ten minutes | 141 live specs, against the limit of 64 | A new round drops the plans. That alone left the busy nodes' growth at 16%. |
| A node collects a merge's garbage after ten idle seconds, which consecutive rounds never leave | A coordinator fell from 368 to 303 MB when idle | The benchmark samples idle nodes. |

Two ways to stop the growth of the other records were not built. Deleting the reports and audit entries of removed versions loses confirmed
data. Packing them into objects only moves 0.7 MB to the chunks, and makes recovery, erasure and reviews depend on those.
[History pages](history-pages.md) later did so for the records that none of the three needs.

| Record | Bytes | Decision |
| --- | --- | --- |
| Earlier specs | The whole spec per change | [Differences](spec-storage.md) |
| Participations and merge requests | 380 per upload | Deleted after a prune. Nothing reads them once the inputs are gone. |
| Merge attempts | 280 per round | Deleted by the publication. |
| Request logs | Constant from 64 entries per member, and 512 for the operator | Unchanged |
| Tombstones | 53 per upload | Kept. Without one, a disk that returns keeps an erased update, unless a missing record causes a deletion. That would empty the disks of a cluster that awaits its restore. |
| Reports and reviews | 200 per upload, 360 per round | Kept. They were confirmed, and the dashboard's history shows them. |
| The audit log | 1,240 per round, with two catalog changes | Kept. Recovery and the webhooks read it, and operators rely on it. |

The benchmark compacts etcd's history after each round, as a day of lease renewals would. Without that, the database grew by 153% from round 30 to 60.

## Verification after a restart

| Option | Reads per restart | Finds a changed file |
| --- | --- | --- |
| Hash everything, as before | All disks | Yes |
| Compare only names and sizes | Nothing | No. [That was a bug before.](../bugs/corrupt-replica-counted-early.md) |
| **Hash the files whose `ctime` follows the start of the last complete pass** | New and changed files | Yes, also a restored copy |

The scrub's passes count too, and the time is the file system's own. Decay that changes no `ctime` is left to reads and the scrub.
