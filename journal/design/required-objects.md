# Which objects a federation needs

## Problem

Retention, offloading, deletion, the availability of versions and recovery each derived a version's objects from its record. The five lists
disagreed about shared sources, repaired copies and side outputs, and the storage's health had none. Independent tests found fourteen failures
of that kind; see the bugs that link here.

## Design

`find_required_objects` reads only the metadata store, so a recovery and the purge of a deleted federation can call it. It answers at two levels:
the objects that must keep their records, and the chunks that a download reads. They differ after a repair, whose pointer lives in the lost
object's record, and for a shared object, of which a later version reads a part. `find_kept_versions` is the policy, and may read history pages.

Only the chosen options were built, so this entry has no measurements.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How a selection avoids removed versions | Pass the `Retention` record to each caller of `get_best_number`: one omission repeats the bug. Reset the status of a removed version: that loses the history. | The removal copies its two fields into the federation's record, in the same transaction. The coordinator also copies them for earlier data. |
| `--keep-inputs N`, then `all` | Keep the bases of all merges: `--keep-versions` alone would do nothing. | The last N merges stay replayable, until `--keep-versions` is lowered. |
| Approvals that a restore removes | Pause retention until the members are confirmed: the operator confirms before approving again. Keep them for good: unbounded. | They stay until two versions from after the restore are approved. |
| Files that a recovery finds lost | Delete their records, as before: nothing can bring them back. Keep them as they are: `cluster nodes --wait` and every drain would fail for good. | `is_declared_lost` in the record. `versions` lists them, and no count includes them. |
| An unreachable archive | The archiver's last error: it also reports failed writes, and is absent while archiving is paused. | The answering node reads the identity, only if a chunk depends on the archive. |
| A large catalog after a restore onto older disks | All names in the metadata: up to 32 MiB in each log and snapshot, and staged writes. Keep every spec's object: a catalog per change, and the newest change is still lost. | One base object that stays, and the added names in the metadata. |

## Not done

An archived segment names an object that [cannot be copied](../bugs/archive-names-uncopied-objects.md). A restore
then declares that file lost. A backup names offloaded files, which only the archive has.
