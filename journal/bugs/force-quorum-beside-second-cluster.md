# The guide's remedy for `etcd_cluster_differs` was refused

**Found by** an independent test of the fixes to admission.

**Symptom.** `force-quorum` on the voter with the only log answered `quorum_exists`.

**Cause.** Step 2 of the procedure started the earlier voters, which formed their second cluster again.

**Fix.** The guide leaves those voters stopped, as the error message already did. The refusal itself is right.

**Test.** None, because only the guide changed. The corrected steps were run on four nodes through `force-quorum`.
