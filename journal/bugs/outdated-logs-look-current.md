# Reverted commit logs proved a complete recovery, and version numbers recurred without logs

**Found by.** Independent tests of recovery.

**Symptom.** After a snapshot of the logs' volume was put back, a restore reported `is_complete`, and a revoked token worked. After two restores of
one backup without logs, with the second clock behind, members got `version_regressed`.

**Cause.** Only the log recorded how far a node had advanced.

**Fix.** Each node writes its log's position and the federations' highest version numbers to `data/commit-log-mark.json`: before it serves, and
then each second if the log has changed. A log that precedes the mark counts as a copy, and a recovery skips the numbers in every mark.

**Test.** `test_logs_from_outdated_disk_images_prove_nothing_without_an_archive` in tests/recovery/test_diverged_sources.py, and
`test_version_numbers_increase_after_two_restores_of_one_backup_without_logs` in tests/known_issues/test_outdated_state.py.

**Cost.** Per node, at most one incremental listing and one synced write of a small file a second, on a thread of its own. No request waits for it.

## What remains

Take two histories with an image of all machines at time T. In the first, they lose power at T. In the second, they run on, and the image is put
back. The recovery reads the same bytes in both, so it must give both the same answer.

| Option | Why not |
| --- | --- |
| No log proves anything after a reboot, or above some age | Every recovery after a power loss would cancel the open round and suspend all tokens. |
| Ask the members | They accept no connections, and none of them knows of another's revocation. |
| Keep each log's position in its peers' logs | Those are in the same image. A peer with a later log is already the recovery's source. |

So the proof must come from outside the machines, which is what the archive and a later backup provide. For the same reason, numbers can recur
if no disk and no `FILE.restores` survives, and the clock is behind.
