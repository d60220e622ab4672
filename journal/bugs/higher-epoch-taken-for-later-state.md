# A recovery took a higher epoch for a later state, and any log for proof

**Found by** independent tests.

**Symptom.** Each of these reported `is_complete`, lost confirmed versions, and revived a removed member's token or reused a version number.

| Trigger | Now |
| --- | --- |
| The right backup is restored after a wrong one | `sources_diverged`, until `--continue-from` selects one |
| The archive is restored on the machines of a trial restore | The same |
| `force-quorum` is repeated with the logs that it had lacked | It takes those logs |
| Nodes returned to 0314fa8 during an upgrade, and kept their logs | Not complete |

**Cause.** `plan_recovery` took the highest (epoch, revision), and counted each original log.

**Fix.** `cluster/recovery/sources.py`; see [the design](../design/recovery-ancestry.md).

**Cost.** A recovery hashes its snapshot once. Diverged sources need a second command. No recovery is complete while a node has 0314fa8 or an earlier release.

**Tests.** `tests/recovery/test_source_selection.py` and `test_diverged_sources.py`.
