# A restore did not wait for a voter with later changes

**Found by.** An independent test of recovery.

**Symptom.** One log was lost, and the voter with the other copy of a version opened its ports over 25 s after the command had started. The restore
lost that version, and gave no sign of waiting.

**Cause.** The command waited only as long as the creation of the etcd cluster did, whether or not the logs proved a complete state.

**Fix.** While they do not, it names the nodes that do not answer, and plans again for two minutes. It does not wait for those in `--assume-lost`,
or if the operator has selected the source.

**Test.** `test_restore_waits_for_a_voter_whose_log_can_have_later_changes` in tests/recovery/test_diverged_sources.py.

**Cost.** An incomplete restore takes two minutes longer if a machine is gone and not in `--assume-lost`.

## What remains

A node that starts later still loses those changes, apart from its revocations. Nothing distinguishes it from a machine that is gone.

| Option | Why not |
| --- | --- |
| Refuse, or wait without a timeout | The guides of all releases restore without a minority of the voters, and pass no option for that. |
| Add the late log's versions to the recovered history | The recovery has signed a manifest that declares them lost, and its round numbers can have recurred. |
