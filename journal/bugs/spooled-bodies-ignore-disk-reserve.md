# Spooled request bodies ignored the disk reserve

**Found by.** A reading of the code during an independent test of storage.

**Symptom.** A single-request upload or an initial model could fill the disk that etcd uses.

**Cause.** Only replicas checked the free space.

**Fix.** Each write of a body must leave 128 MiB free. That is half of the replicas' reserve, so a full node still
forwards smaller updates.

**Cost.** Such a node answers 503 `disk_full` earlier.

**Test.** `test_spooled_body_leaves_space_for_the_metadata_store` in `tests/node/test_bodies.py`.
