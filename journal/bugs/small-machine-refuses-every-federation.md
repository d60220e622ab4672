# Five nodes on a machine with 4 GB refused every federation

**Found by** an independent test of the fix for [nodes that share a machine](nodes-share-machine-memory.md).

**Symptom.** `fedmerge demo --nodes 5` failed with `insufficient_memory`, and advised a smaller model.

**Cause.** Tasks could take half of a node's memory, so admission counted the node's own 450 MB twice. No model fitted
a share below 0.9 GB.

**Fix.** Tasks share half of the memory above those 450 MB, which admission counts once. The error also names the number
of nodes per machine as a remedy.

**Cost.** A node's concurrent tasks have 225 MB less.

**Test.** `test_small_model_is_merged_on_a_machine_with_800_mb_per_node`.
