# K36: a name that was reused under 0.1.0 inherited data

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** The new holder got its predecessor's scores and carried update.

**Cause.** Storage format 1 did not record the reuse.

**Fix.** The conversion records it.

**Test.** `test_holders_of_a_name_that_release_0_1_0_reused_are_separated` in tests/cluster/test_conversion.py.
