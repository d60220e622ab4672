# A refused `archive configure` left a wrong key, and upper-case keys were refused

**Found by** an independent test.

**Symptom.** A named admin ran `cluster archive configure` for an existing archive. It was refused, but left a random `archive.key` under the name that
admins keep off site. A key file in upper-case hexadecimal digits was refused.

**Cause.** The key was written under its final name before the request, and compared with the pattern of a digest.

**Fix.** A new key stays in `archive.key.pending` until the cluster has accepted it. Deleting it after a refusal was rejected: an earlier attempt of
the same command may have committed. The key is read in lower case.

**Test.** `test_refused_configuration_leaves_no_key_file_and_upper_case_is_the_same_key`.
