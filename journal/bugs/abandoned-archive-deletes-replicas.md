# Abandoning the archive deleted the last replicas

**Found by.** A reading of the code.

**Symptom.** A restored backup recorded two inputs as offloaded, which the nodes had recalled since. The archive was gone, and `disable --abandon-data` made the nodes delete the only copies.

**Cause.** Nodes kept offloaded replicas only while the archive was paused. No archive at all counted as an active one.

**Fix.** A node releases replicas only if the object's own archive is configured and active. If that archive is not configured, it recalls the object, and repair records the replicas. Chunks that no node has count as declared lost, so `cluster nodes --wait` returns.

**Cost.** One commit for each such object.

**Test.** `tests/archive/test_offloading.py::test_abandoned_archive_leaves_the_offloaded_replicas_that_nodes_have`.
