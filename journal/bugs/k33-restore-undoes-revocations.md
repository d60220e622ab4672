# K33: a recovery undid revocations

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** After a restore or a forced quorum, revoked tokens worked, erased data returned, and lost rounds left the
weekly limit.

**Cause.** Those decisions were stored only in the metadata that the recovery replaced.

**Fix.** Each node keeps them in a file outside its data directory, and the recovery repeats them. Without any such file
it revokes all tokens ([revocations.md](../design/revocations.md)). Round numbers still recur; the evidence tells them apart by
epoch.

**Test.** tests/cluster/test_revocations.py.
