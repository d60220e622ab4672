# The injected partitions did not cover the node's etcd member

**Found by.** The month-long scenario, in a rerun of seed 41046.

**Symptom.** During `partition_outbound`, the isolated node still read and wrote metadata.

**Cause.** The relay looked for etcd among the children of the node's main thread, but another thread starts it. So the
connections that this etcd member opened were never blocked.

**Fix.** The relay reads the children of every thread.

**Cost.** None.

**Test.** `test_partition_covers_the_files_of_the_etcd_member` in `tests/history/test_faults.py`.
