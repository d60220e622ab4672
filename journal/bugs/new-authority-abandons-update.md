# `replace-authority` abandoned a member's saved update

**Found by.** An independent test of the operator's tools.

**Symptom.** `finish_round` failed during the procedure's outage. With the new credentials, `start_round` began a new round
with a new noise seed, and the saved update was never sent.

**Cause.** The state directory is named after the CA.

**Fix.** A member's client copies the training state from a directory with the same federation id under another CA. It does so
again if that record changes later, because a process with the old credentials may still be training. `inherited-records` lists
the digests of the records seen, so that modification times alone never bring back an old state. `member.json` holds the
federation id, since a first round without an initial model has no evidence that names it.

**Cost.** One directory listing per client, and a copy of the update, the correction and the recorded samples.

**Test.** `test_saved_update_is_uploaded_with_the_credentials_of_a_new_authority` in tests/torch/test_member_checkpoints.py.
