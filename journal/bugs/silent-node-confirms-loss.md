# An input counted as lost while a node with its replica was down

**Found by** a review of the storage and recovery code.

**Symptom.** The recorded holders of a chunk were declared lost, and a stopped node had an unrecorded replica. The loss
was confirmed, which rejects the upload with `input_lost`.

**Cause.** The search took a node that did not answer for one without the replica.

**Fix.** `confirm_loss` needs an answer from every node that has ever started and is not retired.

**Cost.** The round waits until such a node returns or is declared lost, or until `round reject`.

**Test.** `test_loss_is_confirmed_only_after_every_member_has_answered`.
