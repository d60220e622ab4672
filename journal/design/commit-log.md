# The commit log

**Problem.** A restore lost every receipt and version after its backup. `revocations.json` kept a polled subset of the later
decisions, and about 1,000 lines reconciled it with the backup ([revocations.md](revocations.md)). Each new kind of decision
needed another rule, and a second restore broke several. The last one repeated a prune, so that the restored latest version did not replay.

## What a node stores

| Option | Result |
| --- | --- |
| More fields in `revocations.json` | Rejected: two diverged states must still be merged. |
| Append-only segments and snapshots | Not built. It needs its own compaction and torn-tail handling, and each erasure rewrites everything. |
| The last entry of each key, in SQLite | Chosen. The size is that of the metadata. An erasure is `secure_delete` and a checkpoint. A node that was away compares revisions by key, so it needs none of etcd's compacted history. |

The cost is that no earlier state can be restored from it; backups do that.

## When a commit is confirmed

Writing to the log after the answer cannot prove where the log ends. So each answer waits until the highest revision that its
node has seen is in enough logs. Reads wait too: a member that has seen version 7 must never get another version 7. The lease is
exempt, so an idle cluster writes nothing and its reads do not wait.

| Logs before an answer | A recovery may lack | Why not |
| --- | --- | --- |
| One | None | One dead machine would suspend all tokens. It is used on SQLite, where one node can serve alone. |
| Any two | One | Chosen. etcd's quorum already implies two running nodes, and the rule does not depend on who votes. |
| Most voters | A minority of the voters | It proves more with five voters, but must follow each replacement of a voter. Not built. |

All nodes follow within 0.25 s, so a recovery without that proof has usually lost nothing. It still skips version numbers and suspends tokens.

Three things make a log look complete when it is not:

- SQLite drops the commits after damage in its write-ahead log without an error. The file `end` records the last append.
- A copy can be old. The header has the ctime of the file `origin`. A block-level snapshot shows only against
  [a later data directory](../bugs/outdated-logs-look-current.md).
- A log can belong to a history that a recovery abandoned, with higher revisions. Each recovery starts a higher epoch.

## Cost

`python -m benchmarks.control_plane --members 300 --rounds 1`: three etcd nodes, all uploads at once, alternating with the
service patched out. The machine had 32 cores and a load average of 39 to 117, so the latencies resolve no difference.

| Run | Median acknowledgement without, with (s) | At 99% (s) | Node CPU (s) |
| --- | --- | --- | --- |
| 1 | 9.0, 7.7 | 10.2, 8.6 | 22.8, 23.2 |
| 2 | 6.6, 17.7 | 7.3, 19.7 | 21.5, 26.8 |
| 3 | 8.2, 7.3 | 9.0, 7.8 | 21.2, 22.4 |

Node CPU rose by 2%, 25% and 6%. Run 2 is unexplained; the load doubled during it. The shares of following and of waiting were
not measured separately.

## What failed

- The first suspension ended by itself after a second restore: the logs that the first restore had started counted as the
  missing ones. Only a log from before the suspending recovery's epoch counts now.
- With data directories from a backup, the log brought back versions without chunks, and `cluster nodes --wait` failed for good.
  The recovery now rolls back past them and deletes their object records. Tombstones would also delete chunks that are copied back later.
- After a forced quorum, the survivor confirms commits with its own log. When that log was lost too, the other nodes' logs of the earlier
  epoch lacked only one, so the next restore reported `is_complete` and revived a revoked token. Requiring two logs always would stop a
  survivor whose peers are gone for good. Instead a recovery marks each log that it has read, and a marked log needs all others. A node that
  the recovery could not reach has no mark, and nothing on its disk can show that history.
- That gap cannot be closed by the later recovery, which sees the same disks as after the loss of one machine. Three options remained:

  | Option | Assessment |
  | --- | --- |
  | A recovery is complete only with every voter's log | One dead machine would cancel the open round and suspend all tokens, in the common case. |
  | The survivor needs two logs | A node that is added later is a second log, and the earlier nodes' logs still look complete. |
  | **The survivor refuses commands until an unreached node has started or is declared lost** | Chosen. Its members are suspended meanwhile, and one node cannot accept uploads anyway. |

  A false `is_complete` now needs the disk of a node that the operator has declared lost, or an outdated image of a disk.
- Only successful answers waited for the logs. So a retry could get `round_not_current` for a cancellation that was in one log.
- A forced quorum that did not ask the other nodes cannot prove the log's end. Instead of always requiring
  `member confirm`, the suspension also ends when those nodes start with their logs.
