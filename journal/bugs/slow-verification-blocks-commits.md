# On disks with slow reads, a burst of uploads never committed

**Found by.** An independent test of the storage fixes.

**Symptom.** With reads limited to 3 MB/s per node and no page cache, none of 16 uploads of 22 MB had a receipt after
300 s, and health reported an intact chunk as under-replicated.

**Cause.** A holder that had not [verified its replicas](k60-receipt-with-one-replica.md) within 15 s counted as having
none. The member or a copy then replaced those files, which needed another verification. Verifications also occupied all
read threads, so the searches for headers and the disk checks failed too.

**Fix.** Verifications have their own threads and connections. A copy goes to a node that has answered. Without such a
node or a verified source, the commit asks for headers, and answers 503 if a silent holder has the file.

**Cost.** The same burst now takes 110 s. The whole experiment took 12 s before commits verified replicas.

**Test.** The last three tests of `tests/storage/test_replica_counts.py`.
