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

A file stays whole while any tensor of it is shared. Tombstones and upload records still grow by a few hundred bytes per upload.

## Verification after a restart

| Option | Reads per restart | Finds a changed file |
| --- | --- | --- |
| Hash everything, as before | All disks | Yes |
| Compare only names and sizes | Nothing | No. [That was a bug before.](../bugs/corrupt-replica-counted-early.md) |
| **Hash the files whose `ctime` follows the start of the last complete pass** | New and changed files | Yes, also a restored copy |

The scrub's passes count too, and the time is the file system's own. Decay that changes no `ctime` is left to reads and the scrub.
