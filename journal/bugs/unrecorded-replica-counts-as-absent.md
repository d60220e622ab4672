# An upload was rejected while a stopped node had its intact replica

**Found by** an independent test of the fix for [a silent node](silent-node-confirms-loss.md).

**Symptom.** A drained node was stopped, and the other nodes lost their files of a chunk. After 30 s the upload was
rejected with `input_lost`, although the drained node, still a member, had the chunk.

**Cause.** `confirm_absence` asked only the recorded holders. A drain or a hedged write leaves unrecorded replicas.

**Fix.** It asks the same nodes as `confirm_loss`: all that have started and are not retired.

**Cost.** If an input has no intact replica while any node is down, the round waits until that node returns or is
declared lost, or until `round reject`.

**Test.** `test_absence_is_confirmed_only_after_every_member_has_answered`.
