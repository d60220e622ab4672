# History pages, and what grows in memory

## Problem

Over 208 rounds, disks, etcd and memory may grow by 10% after round 50, apart from manifests, receipts and the catalog. After
[retention](retention.md), other records still grew by 4.1 kB a round, or 10.6 kB with an archive, and etcd's memory by 20%.

## The records

| Option | Growth per round | Why it was or was not chosen |
| --- | --- | --- |
| Delete old reports and audit entries | None | It loses confirmed data. |
| Compress old entries into packs inside the store, behind the store's interface | About 0.6 kB, or 2 kB with an archive (estimated) | It keeps the store's durability, but is unbounded, and adds a guard to every commit of an upload. |
| Move every old entry to objects, behind the store's interface | None | A commit and the archive's deletion of files would depend on a readable chunk. |
| **Move to objects only what no round, recovery or erasure reads** | 0.47 kB, or 4.7 kB with an archive | Chosen. An unreadable page costs old reports, audit entries and the replay of its versions. |

Bytes of keys and values that 160 rounds of 8 members add, from round 48 to 208, which have the same distance to their last page:

| Kind | Before (from round 50's size) | With pages |
| --- | --- | --- |
| Reports | 249 kB | 1 kB |
| Audit entries | 164 to 198 kB | 0 |
| Reviews | 57 kB | 0 |
| Tombstones | 85 kB (estimated) | 0 |
| With an archive, merge requests and participations | 490 kB | 0 |
| The pages' own records | | 22 kB |
| The operator's request log, which stops at 512 entries | 29 kB | 29 kB |
| Outcomes of rounds, which resolve old receipts | 13 kB | 13 kB |
| Statuses in the federation's record | 9 kB | 9 kB |
| With an archive, the records of offloaded files | 683 kB | 683 kB |

**The records of offloaded files stay, so a cluster with an archive still misses the goal for etcd's database.** The archiver deletes each
file that has no record. With those records in pages, one unreadable page would delete the only copies of its files, or block every erasure.
A stub per file, with its chunk list in a page, would bound the 9 kB of a large update at about 150 bytes. It was not built.

Decisions within the chosen design:

- Pages are never rewritten. A backup that names a page must still find it, and one rewritten object would need a hold.
- The audit log has its own pages, because it outlasts its federation. Only routine actions move: a recovery reads the others without a node.
- A removed tombstone is invisible to a listing of changes. A node that missed both it and its removal would keep the object's record forever, so the
  removal writes a marker, after which nodes read all records again.
- A restore renumbers the store's revisions, but not those in pages. Times then order the two, and `sequence` still ascends.

## Memory

etcd's live heap grew by 3% while its resident memory grew by 13%. Deleting the surplus manifests, receipts and catalogs and defragmenting
left 9% and 11% in two runs, or 14% with an archive. So records explain little of it, and **it still misses the goal**. In a third run, from
59.1 to 68.1 MB, Go's own statistics gave these parts. No setting of the runtime was tried.

| MB | Round 50 | Round 208 |
| --- | --- | --- |
| Allocated heap | 37.0 | 39.4 |
| Free space within spans that are in use | 8.7 | 11.4 |
| The runtime's metadata, which grows with the heap's largest size (83 and 139 MB) | 15.3 | 18.9 |

A node grew from 328 to 369 MB, and from 322 to 378 MB with an archive. `tracemalloc`, object counts and `mallinfo2` from round 36 to 66 showed
no leak of Python objects, and two causes:

| Cause | Evidence | Change |
| --- | --- | --- |
| Each of 26 to 36 `malloc` arenas keeps the freed memory at its top, which `malloc_trim` does not release | Free bytes in the arenas rose from 57 to 77 MB, and from 69 to 90 MB | One arena |
| The cache of 64 specs fills only in round 64 on a node that reads one spec a round | 28 more specs, about 7 MB | 16 specs |

With both, a node grows from 294 to 316 MB, and from 296 to 319 MB with an archive. They were not measured apart. Rounds of 8 updates of 20 MB on 3 nodes, alternating, on a busy machine:

| | Before | After |
| --- | --- | --- |
| A node's peak (MB) | 1,082, 1,100, 1,013 | 896, 834, 801 |
| The nodes' CPU seconds per round, mean of four | 5.9, 7.6, 7.5 | 5.8, 5.9, 6.6 |
| The same in three earlier pairs, one round each | 6.6, 6.5, 6.8 | 8.1, 7.3, 7.5 |
