# `round reject` could reject the upload of the next round

**Found by** a review of the storage and recovery code.

**Symptom.** Just after a publication, a rejection without `--round` hit the member's new upload.

**Cause.** Only cancellations and rollbacks had the ambiguity check.

**Fix.** A rejection has the same check as a rollback.

**Cost.** In a round's first five minutes, it needs `--round`, except in round 1.

**Test.** `test_action_applies_only_to_the_current_round`.
