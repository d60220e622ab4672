# Nodes deleted their replicas although the archive was lost

**Found by.** An independent test.

**Symptom.** The data directories and the archive were lost, and the commit logs survived. A backup restored three models that had been offloaded after it. Within 15 s the nodes deleted them, and no version had a model.

**Cause.** A node released an offloaded replica unless the archive was paused, and a complete recovery does not pause it. The verification that preceded the offloading could have any age.

**Fix.** A node releases replicas only if it has recently read the archive's identity, and a listing of the object has every chunk. A [later fix](damaged-archive-releases-replicas.md) also reads the chunks again.

**Cost.** One listing for each offloaded object on each holder, repeated in each maintenance pass while the archive lacks a chunk. A node that cannot read the archive keeps its replicas. The time was not measured.

**Test.** `tests/archive/test_unreadable_archive.py::test_nodes_keep_offloaded_replicas_while_the_archive_lacks_them`.

**Open.** Offloading writes an input's descriptor only to the archive, so the kept replicas of an input do not suffice for a replay. No small fix exists: keeping the descriptors
in the metadata costs [hundreds of megabytes a year](../design/archive.md#descriptors-of-offloaded-inputs), and the nodes keep no replica of the descriptor's chunk.
