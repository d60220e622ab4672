# One feature version, and migrations

## Problem

Nodes served beside three earlier releases. Each difference had its own fallback, and one of them ran for every uploaded byte: a chunk's header
held the sums of squares that only commit e9feae8 reads. Two documented conditions, "upgrade all nodes first" for zones and for the archive,
were not enforced.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Which releases may run together? | All; only the previous one | Only 0314fa8. Beside an older one, a node waits, as it already did for storage format 1. That costs those clusters a short outage, and their data still opens. |
| Where is the version? | A stored value that only rises; the minimum of the nodes' records | The minimum. 0314fa8 would ignore a stored value, so only its record shows that it has returned. |
| Exclude 0314fa8 after the migration? | Storage format 3; the documented backup | The backup. A new format would refuse a node's return also while nothing has been converted. |
| How is an old node recognised? | By its record; by its heartbeat | By both. After a restore, a running node's record can be older than its release, and two nodes would wait for each other. |
| When does a migration run? | In each coordinator's process, as the conversion of specs did; once, with stored progress | Once. A backup from before it lacks the progress, so it runs again after that restore. |

A node that returned to 0314fa8 kept `feature_version` 1, because that release preserves unknown fields. It overwrites `algorithm_version`, which now
resets the feature version.

Without the sums, validating 16 MiB of weights takes 0.81, 0.63 and 0.46 ms of CPU instead of 1.09, 1.19 and 1.04 ms.

## What stays

- Readers of stored data that cannot be rewritten: manifests, versions, signed statements, exports and replica files.
- The choice of the merge algorithm by the nodes' registries, so that a release that only adds an algorithm needs no feature version.
- A missing route of the commit log counts as a node without a log. A record can be stale, and skipping a node that has a log could lose a commit.
- A backup of storage format 1 checks for deletions, because the guide asks for that backup before the upgrade.
