# Versions that share their unchanged tensors

## Problem

After [reduced updates](reduced-updates.md), a LoRA round on DINOv2-small uploaded 12 MB per member, but stored a version of
91 MB. `prune` frees updates and never versions, so over months the versions would be most of the disk.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| Deduplicate 16 MiB chunks by digest | Adapters lie between the frozen tensors in every chunk, and stored digests fix the file's order. A new class moves all later bytes. |
| One chunk per tensor, with reference counts | Thousands of files and fsyncs per version, and a deletion protocol beside the tombstones. |
| A difference to the previous version | A read of version n follows n links. |
| The layout in the object's record | It needs no change in `rounds`. But repair in e9feae8 rebuilds that record without unknown fields, so a downgrade would destroy the layout. |
| **Byte ranges of earlier objects, in the version's record** | Chosen. That record is never rewritten. Ranges are resolved when they are written, so there is no chain. |

The reader presents the layout as an object with the whole file's 16 MiB chunks and digests. So downloads, the executor's
reads of a base and the SDK needed no change, and repair and backups see only ordinary objects. There is no reference count,
because a federation's versions are only ever deleted together.

The omitted names are a hint, as they are for downloads. The coordinator reads the base and compares the bytes, which costs
one read instead of two synced writes. If the base is unreadable by then, it stores the model whole.

The coordinator writes the changed tensors itself, whereas all workers write a whole model. So a model with less than a quarter
of frozen bytes, such as one fixed position table, is still stored whole. That threshold was not tuned.

## Result

`python -m benchmarks.reduced_updates`; one replica of a version with its side outputs. The sizes are exact.

| | cba5a95 | With shared tensors |
| --- | --- | --- |
| DINOv2-small, LoRA | 91.43 MB | 3.05 MB |
| Frozen ResNet-18 | 44.97 MB | 0.26 MB |

The price is that losing all replicas of one chunk now loses many versions. The [third replica](replica-repair.md#the-third-replica)
reduces that risk.
