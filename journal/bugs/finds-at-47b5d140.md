# Eight open finds at 47b5d140

**Found by** two independent tests of the last fixes. Each repeated on a real cluster, and passed without its trigger. None is fixed. [bug-status.md](bug-status.md) names the `xfail` tests of all but the second.

| Find | Reproduction | Cause |
| --- | --- | --- |
| An unreadable segment hides a later archive | With an archive, image all machines at version 1. Publish version 2, rotate a token, and make the last `log/` segment a link to itself. Restore the images without etcd data. The restore is complete, the revoked token works, and number 2 recurs. | `has_later_archive` takes the read error for an outage, although it has listed later segments. |
| An unconfirmed commit refutes complete logs | After an upload and 5 idle seconds, stop two nodes' processes but not their etcd, and send the third a token rotation. Kill all, delete the etcd data and the third's log, and restore. The restore is incomplete, and cancels the confirmed upload's round. | `HighWaterMark.is_later_than` counts its 2 s from the previous commit. This is a regression of [that fix](later-mark-is-ignored.md). |
| A damaged archive file releases intact replicas | With `--keep-inputs 1`, back up at version 1, publish version 2, truncate an offloaded input's chunk, and restore the backup with current logs. The nodes delete the intact replicas. | The release checks only the files' names. |
| Throttling is reported as damage | An S3 server answers reads below `objects/` with 503. `verify` reports `archive_corrupt`, and recalls every offloaded object. | `read_file_or_detect_damage` takes any repeated error for damage while the identity is readable. This is a regression of [that fix](archive-read-error-hides-second-copy.md). |

## Leads, from reading only

- An unreadable later segment may block `restore --from-archive`.
- One object's listing error can keep a node from releasing others.
- A commit that only deletes keys does not advance the mark, and without federations no mark refutes a proof.
- Draining an unread body has no limit of size or total time.
- With an absent node outside `--assume-lost`, a restore skips removed models, and the nodes then delete them.
