# A backup's hold could stall a publication

**Found by.** A reading of the code.

**Symptom.** A publication that was delayed for an hour after the workers had stored its files would conflict until the backup's hold ended. The test shows
the conflict on the storage's interface; no round was stalled for an hour.

**Cause.** The files' markers expire into tombstones, which refuse every commit. The hold keeps the replicas, so `confirm_file` succeeded, and the
coordinator kept the result.

**Fix.** `confirm_file` answers `chunks_missing` for a tombstone, after which the coordinator merges and stores again.

**Test.** `test_expired_file_is_not_confirmed_although_a_hold_keeps_its_replicas` in tests/node/test_distributed_outputs.py.

**Cost.** One read per file of a repeated publication.
