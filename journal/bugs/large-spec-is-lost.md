# A restore or the archive lacked a large spec

**Found by.** Independent tests.

**Symptom.** After a complete restore onto a backup's disks, no spec of a federation with 100,000 barcodes was readable, and all alerts failed. The archive could name a spec that it never received.

**Cause.** Each catalog change replaced the only whole spec by a new object, which neither the logs nor the backup had. The archiver skipped an object that a later change had deleted, but wrote the segment. The overview read every spec.

**Fix.** From feature version 2, the object stays and the metadata has the added names ([design](../design/required-objects.md)). The archiver reads the changes again if one of their objects was replaced. The alert names an unavailable spec.

**Cost.** The metadata grows by the compressed added names, and a node parses the base and the result once per change. A change writes no object any more.

**Tests.** tests/recovery/test_lost_files.py, tests/metadata/test_growth.py, tests/archive/test_referenced_objects.py.
