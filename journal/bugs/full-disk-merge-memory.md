# A full disk made a merge take almost all of a node's memory

**Found by.** A full-size run with disks of 8 GB: ViT-B, 200,000 classes and 15 nodes.

**Symptom.** A node of 16 GB fell to 84 MB available. Tasks that sum the classifier's rows took up to 146 s instead of about 10.

**Cause.** The run recorded only each node's total, so these come from the code and from smaller runs. Their shares at full size are unknown.

1. The first result without disk space disabled the files for the rest of the run, although space returned.
2. Results in memory did not count against any limit.
3. Each task process received its own copy of a chunk without a file, and cached 256 MiB. A task passes over all inputs once per block of rows,
   so every read copied a whole chunk again. A cached view of a small tensor also kept its whole chunk alive.
4. A result that was released during its fetch stayed until the run ended.

**Fix.** A worker repeats the failed writes every second, and subtracts the remaining arrays from its tasks' budget. On Linux, a chunk without a file
moves to a `memfd`, which the processes map. A released fetch is dropped.

| 24 passes of one task over 60 chunks of 16 MiB, single runs | Seconds | The process's anonymous MB |
| --- | --- | --- |
| A full disk, before | 10.9 | 355 |
| A full disk, after | 1.1 | 78 |
| With free space | 0.4 | 78 |

A round of three nodes with 70,000 classes, whose executors saw no free space, kept its digest. The full-size run was not repeated.

**Cost.** Fewer tasks run at once on a node with results in memory. Nothing changes on a disk with free space.

**Open.** A worker whose disk stays full still keeps every needed result. If those and one task exceed its memory, the kernel kills it.
The results that a coordinator has collected are not written again.

**Test.** `tests/node/test_full_disk_merge.py`.
