# Memory grew behind a stalled disk, and with each upload

**Found by.** An independent test of storage under disk faults.

**Symptom.** A node kept every chunk whose local write it had cancelled, and 11.6 MiB per upload of 4,000 tensors.

**Cause.** A thread pool's queue keeps the arguments of cancelled calls. The cache of upload plans was limited to 1,024
entries of any size.

**Fix.** Disk calls wait for a thread on the event loop (`BoundedThreadPool`), so at most 16 chunks stay behind. The
plans have a cache of an estimated 128 MiB, and expire after 10 minutes.

**Cost.** With thousands of tensors and many simultaneous uploads, a node builds a plan more than once.

**Test.** `test_cancelled_writes_to_a_stalled_disk_free_their_buffers` in `tests/storage/test_disk_faults.py`, and
`tests/node/test_plan_cache.py`.
