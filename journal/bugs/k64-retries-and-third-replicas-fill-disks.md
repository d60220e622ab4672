# Retries and third replicas filled the disks

**Found by.** An independent test of storage under disk faults.

**Symptom.** Each retry of a publication left a copy of the model, until no disk had space. Disks of the documented size
refused uploads after an idle period.

**Cause.** Each attempt wrote a new object, which stayed for an hour. Nothing deleted a third replica.

**Fix.** An object's id starts with a hash of its owner, kind and bytes, so a retry on any node finds the uncommitted
marker and completes that object. A tombstone per attempt would have grown the metadata instead. A disk over 85% full
releases replicas that two other hosts have hashed (`storage/surplus.py`).

**Cost.** A model is hashed before its first write, not beside it. On a full disk, a primary node may give up a replica
that the merge then fetches.

**Test.** `tests/storage/test_disk_space.py`.
