# One damaged file of the archive lost an offloaded version

**Found by.** An independent test of the archive.

**Symptom.** The version no longer downloaded, and no later version replayed that had it as its base.

**Cause.** Offloading deleted all replicas after it had verified one file per chunk.

**Fix.** It first writes and verifies a second file for each chunk of a model or side output. Reads use either, and `verify` rewrites each from the other.

**Test.** `test_offloaded_version_survives_the_damage_of_one_file` in tests/known_issues/test_lost_data.py, and
`test_verify_rewrites_either_copy_of_an_offloaded_model` in tests/archive/test_offloading.py.

**Cost.** Offloaded models and side outputs take twice their size in the bucket, and `verify` reads them twice.

## What remains

Inputs have one copy. They are needed only for a replay, and a member's copy repairs them. The figures are calculated for a year of 208 rounds
with 60 updates of 450 MB, which is 5.6 TB; neither option was built.

| Option | Cost |
| --- | --- |
| A second copy | Another 5.6 TB, against 94 GB for models of that size. |
| One parity chunk per input | About 4% more, but one node must read all chunks of each input, 27 GB a round. A damaged chunk needs all others. |
