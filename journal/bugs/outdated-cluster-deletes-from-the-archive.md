# An outdated cluster deleted later versions from the archive and the disks

**Found by** independent tests; `configure` and the disks by a reading of the code.

**Symptom.** After `force-quorum` on a survivor that was down, a second trial restore, or `archive configure` on an older backup, the archive's later
metadata and objects were deleted. After the restore of an older backup, the nodes deleted chunks that the right backup needed.

**Cause.** The archive deleted each object without a record, and any higher epoch replaced its metadata. Only `cluster restore` paused it.

**Fix.** See [the design](../design/unknown-data-stays.md).

**Cost.** An incomplete `force-quorum` needs `archive configure`. Objects without a record use space until the next deletion or erasure, which waits for `member confirm`.

**Tests.** `tests/archive/test_succession.py`, and the older backup in `test_restore.py`.
