# An erasure was `complete` while `data/` or a bind mount was unmounted

**Found by.** An independent test, as a lead. It was reproduced with bind mounts on a local cluster.

**Symptom.** A node started without its `data/` volume, or without a bind mount at `data/chunks`. `member erase` and
`federation delete` reported `complete`, while the volume still had all 6 of its affected replicas. They were deleted within 2 s
of its return.

**Cause.** Only `data/chunks` had markers, and `os.path.ismount` compares device numbers, which a bind mount can keep.

**Fix.** `data/` gets the same two markers, and a node refuses to start on its empty mount point. Mount points are also read
from `/proc/self/mountinfo`.

**Cost.** To run without the volume and without a replacement, the operator deletes `data.mounted`.

**Not fixed.** Without that marker, or with an empty directory mounted instead of the volume, the node sees exactly what a replaced
disk shows. Waiting for each id in `replaced_disk_ids` would block every deletion after a real replacement. Tombstones are
permanent, so the node deletes the replicas when it starts with the volume.

**Tests.** tests/end_to_end/test_unmounted_volumes.py, with an xfail test for the open case;
`test_data_volume_that_is_unmounted_after_the_start_confirms_no_deletion` in tests/storage/test_chunk_store.py;
`test_bind_mount_within_one_file_system_is_a_mount_point` in tests/test_system.py.
