# The off-site archive

**Problem.** After the loss of every disk, only a backup remained. It lags by up to a day, and takes commands on every host.
Retention could bound the disks only by deleting what a replay needs.

A first draft was written without being run. Its metadata format and S3 backend stayed. Its restore, its record of
archived objects and its treatment of deletions were replaced, for the reasons below. No two designs were timed against each other.
Since then, [segments wait for their objects](../bugs/archive-names-uncopied-objects.md), and [the copies overlap](archive-throughput.md).

## Metadata

| Option | Result |
| --- | --- |
| Upload each node's commit log | Rejected: it is one SQLite file that is rewritten in place. |
| A snapshot and immutable segments, written by the coordinator | Chosen. Two coordinators that overlap only write alternative chains, so S3 needs no conditional write. |

The draft compared its chain with the archive every 30 s. A former coordinator's snapshot deletes that chain, so the status could call an
archive current that was 30 s behind. Each segment is now followed by a listing. The draft also let a store that an older copy had
replaced delete the archive's newer objects; an archive that is ahead now pauses the writer.

A large spec and reference inputs are objects, and a federation cannot continue without them. So a segment waits for those that it names.

## Objects

| Question | Options | Choice |
| --- | --- | --- |
| Where is "archived" recorded? | A key per object (the draft); a field of the object's record | The field. Readers and repair already hold that record, and a tombstone removes it. |
| When is a copy read back? | After each write; before the nodes delete theirs | Before the deletion. It halves the traffic during a burst, and the check is as recent as possible. |
| Versions or inputs first? | Versions (the draft); inputs | Inputs. Otherwise a restore during a burst keeps a version that never replays. The first copy starts with versions, which are 1/61 of the bytes with 60 members. |
| How do chunks return in a restore? | The command makes each node download its own before any serves (the draft, 230 lines and a route); reads and repair fall back to the archive | The fallback. Offloading needs it anyway, the cluster serves at once instead of after terabytes, and placement, zones and retries are repair's. It also heals any lost chunk. The cost: the cluster depends on the archive until `cluster nodes --wait` returns. |
| What does retention do? | Write tombstones and keep the archived files; offload the object | Offload. A tombstone is permanent and makes nodes discard writes, so a rollback could not bring its model back. |

Offloading follows the present policy in both directions, so it needs no guard against a concurrent rollback or approval. A node
deletes an offloaded replica with the protocol of surplus replicas: it stops confirming the replica, reads the record again, and spares what was
written meanwhile.

A review found that a move to a copy lost what was offloaded between the copy and `configure`: the copy has the archive's id, and nothing
compared its content. A new URL or endpoint now needs every offloaded chunk, and the periodic listing reports an absent offloaded object.

## Descriptors of offloaded inputs

For a ViT-B update of 453 MB, the descriptor has 32 kB and the object record 9 kB. A year of 60 members left 520 MB of both in etcd.

| Option | Result |
| --- | --- |
| A separate file beside the chunks | Not built: verification, moves, restores, alerts and repair would each need a case for it. |
| A second object per upload | Not built: it adds a record, a tombstone and a replicated write. |
| **The descriptor becomes the object's last chunk** | All of those already handle chunks. It is canonical JSON, so a member's copy of the update reproduces it. |
| Move the list of chunks too | Not built: a record without it cannot be recalled or reported as lost while the archive lacks that list. 114 MB a year stay. |

## A restored cluster does not write

A trial restore has the real cluster's identity and a higher epoch, so its first snapshot would delete the real log, and its
sweep the newer objects. The draft paused only after `--from-archive`; a trial from a backup file does the same harm, so each restore without a
proven end of the log pauses. The cost is one command, which an alert asks for.

## Resending

The metadata reaches the archive within a second and a model minutes later, so the likeliest loss keeps a manifest without its model. The
existing recovery rolled back, which refused every update of that round with `base_version_too_old`, and answered a resend with the old receipt.

| Option | Result |
| --- | --- |
| Hold back the metadata until its objects are archived | Rejected: a revocation would wait for a round's inputs. |
| Rewind the federation's record to before the publication | Rejected: statuses, reviews and the best version would each need a rule, and members hold the signed manifest. |
| Keep the rollback; reject its uploads with `input_lost`, and map the restored model's old number to the new one | Chosen. `Member` already resent after `input_lost`, and the SDK blinds the repetition. |

A `Member` that had already seen the lost version did not resend in either case. It now checks that at the start of a round.

## Measurements

`python -m tests.history.archive_trial`, nine nodes in three zones 30 ms apart, on 32 cores that other jobs overloaded:

| Federations | Load average | Result |
| --- | --- | --- |
| 2 | 170 | No result. Uploads took 7 s each, the coordinator changed six times, and the first publication missed the 120 s timeout. The lag reached 184 s: each new coordinator starts with a snapshot and a listing. |
| 1 | 90 to 160 | No violation. The lag had a median of 7.1 s and a maximum of 40.6 s. The cluster answered 78 s after the empty nodes started, and had two replicas of everything after 106 s. |
| 2 | 25 to 30 | No violation. The lag had a median of 3.2 s and a maximum of 9.5 s, and the cluster answered after 20 s. |

The models had a few kilobytes. An earlier attempt of the last run found that a job's loader read the descriptor's key directly, so that no
offloaded input replayed. `benchmarks/archive.py` measures bursts of 2.9 GB; docs/operator/archive.md has its figures.

## Not done

- An offloaded input keeps its object record in the metadata, so etcd grows with the rounds.
- Only the snapshot has two files. A damaged segment still ends the restored state; a copy of each would double the requests.
- Buckets with versioning are refused, because they would keep erased files. So nothing protects the archive from its own credentials.
