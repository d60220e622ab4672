# A token rotation selected another state directory

**Found by.** The project's records.

**Symptom.** Release e9feae8 had created a federation with a reused name. After `rotate-token` into an empty directory, a
member's SDK of that release started without its state.

**Cause.** That release wrote the key `federation_id`, and the current one labels the certificate. Only the replaced file
showed which form the member had.

**Fix.** A new federation records `has_labeled_credentials`. Without it, files for a reused name get the key.

**Cost.** As under e9feae8, SDK 0.1.0 cannot join such a federation.

**Open.** The node sets the field, so it is wrong if an operator's SDK of e9feae8 creates the federation on upgraded nodes.

**Test.** `test_rotation_in_a_federation_of_an_earlier_release_keeps_the_id_key` in tests/client/test_state.py. The test
after it has the open case.
