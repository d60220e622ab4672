# One faulty disk blocked rounds and uploads

**Found by.** An independent test of storage under disk faults.

**Symptom.** A file that could not be opened, a read that never returned, or a read-only coordinator stalled a round. A
stalled disk blocked uploads although its host had another node.

**Cause.** Only EIO counted as a disk fault, local reads had no timeout, a merge had to spill fetched chunks to the
disk, and an overdue write still occupied its host.

**Fix.** Any error of a file quarantines it. A local read is hedged by a fetch, runs on its own thread pool, and blocks
at most one thread per file; after 10 s that replica counts as missing. A chunk that cannot be spilled within 2 s stays
in memory. A hedge may go to the same host. A file that cannot be deleted no longer stops other deletions or the node's
start.

**Cost.** Reads of one file are serial. A slow disk causes extra fetches.

**Test.** `tests/storage/test_disk_faults.py` and `tests/node/test_input_faults.py`.
