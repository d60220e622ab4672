# A restart with fewer ranks lost recorded samples

**Found by.** An independent test of the clients and connectors.

**Symptom.** The classes of a removed rank's shard scored 34% against 94%, and its private samples stayed on the disk.

**Cause.** Each rank opened and deleted only its own directory.

**Fix.** The remaining ranks take over the directories of removed ranks in their state directory. Those on a machine
that no longer takes part are out of reach.

**Test.** `test_restart_with_fewer_ranks_uses_and_deletes_the_samples_of_the_others` in
tests/torch/test_member_streams.py.
