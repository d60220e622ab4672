# One lost chunk made a restore from the archive lose every version, and lost files were deployed

**Found by.** An independent test of the operator's commands.

**Symptom.** The bucket, or the nodes before the first copy, lacked one chunk of the initial model that no later version read. The restore had no version.
After `archive verify` had found a model lost, a rollback deployed it. After a restore and an approval, the best version had a lost refitted classifier.
A file that `repair --from-file` had restored stayed damaged in the archive.

**Cause.** An object counted as archived only with all of its chunks, although versions share single chunks. A rollback and an approval checked only the
losses that a recovery had declared, and nothing checked the refitted classifier.

**Fix.** A record has `unarchived_indices`. Copying, listings, health, moves and recoveries count by chunk, and a chunk that returns with a file or a disk is copied again.
Every recorded loss gives `model_lost`. A version's description omits a lost refitted classifier. If the best model has won only with it, the latest approved one is served.

**Test.** tests/archive/test_partial_objects.py.

**Cost.** One cached read of an object record for a version with a refitted classifier.
