# Comparing the voters' databases, and reading etcd's log

## Problem

Record checksums ([K48](../bugs/k48-damaged-record.md)) cover neither a record's revision, nor a missing record, nor
the records of earlier releases. A voter whose copy failed a checksum also stayed damaged until the operator acted.

## Options

| Option | Result |
| --- | --- |
| etcd's periodic corruption check | Not built. It raises an alarm that stops the whole cluster, and repairs nothing. |
| `/v3/maintenance/hash` | Covers the whole file and ignores the revision: the same two writes gave 1334488047 on 3.4.23, and 1127113844 on 3.5.16. |
| `/v3/maintenance/hashkv` | 404 on 3.4.23. |
| **`/members/hashkv` on the peer port** | 3407656708 on both. |

Each voter judges only itself, and only against a majority of all voters, which is also the quorum that it needs to
rejoin. It stops at the first equal hash, so a healthy member hashes twice per interval. A wrong verdict costs one
rejoin. A member with a damaged `mod_revision` applies transactions that fail elsewhere, and stays ahead for ever;
the comparison then uses the other member's revision.

## The log reader against etcd's source

`wal.py` was compared with `decodeRecord`, `isTornEntry`, `ReadAll`, `ValidSnapshotEntries` and `cut`. The frames and
the rule for torn writes agree. Three things did not, and each now has a test in `test_wal.py`:

| etcd | The reader before |
| --- | --- |
| A file's first checksum must equal the previous file's last. | Accepted a file that had lost whole records. |
| A snapshot counts only once a state record commits its index. | Reported the position of an uncommitted one. |
| `cut` writes no state record before the run's first save. | Expected one in the last file. |

etcd 3.6 stays refused: neither Debian (3.5.30 in sid) nor conda-forge (3.4.16) offered it for the tests.
