# The off-site archive (unfinished)

**Problem.** After the loss of every disk, only a backup remains. It lags by up to a day, and takes commands on every host.

`experiments/archive/archive.patch` adds `cluster archive` and `cluster restore --from-archive` to commit 195214f, with
tests and a page of the manual. It is not part of the product: its tests have never run. Only its S3 backend has written,
listed and deleted files, on SeaweedFS 4.18. No lag was measured.

| Choice | Reason |
| --- | --- |
| The coordinator writes a snapshot and immutable segments | Two coordinators that overlap only write alternative chains. |
| Metadata and chunks have separate loops | A revocation does not wait for a round's inputs. |
| A chunk's holder uploads it, and each node downloads its own | No single link carries everything. |
| boto3 with explicit credentials | A node never searches for others. |
| A restored cluster does not write until it is configured again | A trial restore must not delete files of the real archive. |
| Buckets with versioning are refused | They would keep erased files. |

## What remains

1. Make `rounds/removal/purging.py` wait for `is_erasure_pending`, and report `is_archive_pending`.
2. Run `tests/archive`, and the tests that enumerate routes, alerts, metrics and error codes. `verify_archive` has no `subjects` yet.
3. Add the alert's rule and runbook and the error codes to the manual, and regenerate the OpenAPI document.
4. Keep what retention removes from the nodes. The patch mirrors every deletion.
