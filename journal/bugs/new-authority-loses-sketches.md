# After `replace-authority` and a rollback, independent updates got noise

**Found by** an independent test.

**Symptom.** The version lay 1.31 times the members' change from their mean, against 0.24 without the new CA.

**Cause.** A new CA has a new state directory, which did not inherit the sketches of earlier changes. A missing sketch counts as an exact repetition.

**Fix.** The sketches and the records of blinding are inherited.

**Test.** `test_independent_update_gets_no_noise_after_a_new_authority_and_a_rollback`.
