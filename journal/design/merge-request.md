# The merge request, and upgrades

**Problem.** Publication, replay, export and the offline merge each assembled a merge from the federation's one
spec, one base and a global algorithm version. Manifests were hashed after parsing, so one new field changed the
digest of every stored manifest. Neither a second algorithm nor a larger catalog was possible.

The options below were reasoned, not measured, unless a trial is named.

## The request

| Question | Rejected | Chosen |
| --- | --- | --- |
| Does the manifest hold the request's digest? | Yes: every new manifest would then be unverifiable for SDK 0.1.0, and a member could test guesses of other members' bases against it. | No. The version's private record holds it. An export's request is compared with the manifest field by field, and the replay's digest checks the rest. |
| Sample counts and merge order | In the request | Neither. The update digest binds the count, and the plan sorts the inputs. |
| When is the algorithm chosen? | When the round opens: a round that is open for days would keep an algorithm with known faults. | At the seal, as the minimum over the node records. |
| A rejection after the seal | Rewriting the request in each transaction that rejects an upload | The seal is replaced and has no request, and the coordinator writes one. A round that 0.1.0 sealed is in the same state, so it needs no conversion. |

## Carried inputs

| Option | Verdict |
| --- | --- |
| One record per member with its last merged upload | A publication would write up to 2,000 keys, above the transaction limit, and a rollback could not undo it. |
| The inputs of the previous request | A rollback is right for free, but one outage that excludes an update ends it for good. |
| One table per version, the previous table overlaid with the round's uploads | Chosen. A rollback uses the restored version's table, and an exclusion lasts one round. Versions of 0.1.0 get theirs from their manifests. |

The seal does not test whether carried updates are readable, because only reading them proves it. The coordinator
searches after a failed merge instead, which costs an ordinary round nothing.

An input that the merge rejects is revoked, and the round is merged again. Keeping it with weight 0 would save that
merge, but the manifest would list an input that was not used, and count it toward the quorum.

**A wrong guess:** that a week-old base needs only a wider window. An update without `base_version` counts as 0, so
for a week it would have been merged as a step from the initial model. An existing test caught that. An update now
says that its base was omitted, outside its digest, and keeps the old window.

## SDK 0.1.0

It hashes a re-serialised manifest and drops unknown fields. So a manifest with `carried_inputs` would put a wrong
digest into its state directory, and the next version would look forked, even after an upgrade.

| Option | Verdict |
| --- | --- |
| Chain only the fields of 0.1.0 | The chain would not cover the carried inputs. |
| Only raise `format_version` | It keeps the state directory right, but the message is that a response is not valid. |
| Omit the field while it is empty; from its first use, raise `format_version` and refuse that SDK on the node | Chosen. SDK 0.1.0 sends only urllib3's `User-Agent`, so a program that uses urllib3 directly must set its own. |

## Nodes of 0.1.0

They refuse unknown fields and check the storage format only at their start. To run beside them, every new field
would need a switch. Converting at the first upgraded node would let one trial upgrade stop the cluster for good. So an
upgraded node keeps its etcd voter running and waits until no node answers a heartbeat.

Trial with processes of 0.1.0, three nodes and an open round, on both backends:

| Step | Result |
| --- | --- |
| One node upgraded | The other two accepted uploads, and the stored format was unchanged. |
| Last node upgraded | Ready after 1.8 s on SQLite and 2.4 s on etcd (one run each). The round published with algorithm 2, and all versions replayed. |
| Last node paused during the conversion, then resumed (etcd) | It exited on reading the lease, and refused to start again. |
| SDK 0.1.0 | It verified versions until the first carried input, then printed `sdk_too_old`. It could still upload, and the new SDK verified the chain from its state directory. |
