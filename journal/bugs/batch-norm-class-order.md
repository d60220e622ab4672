# A BatchNorm without running statistics got batches of one class

**Found by** an independent test of the SDK.

**Symptom.** With `track_running_stats=False`, a data set sorted by class and `shuffle=True`, personalisation lowered
the accuracy from 82% to 15%. The published version had 86% instead of 93%.

**Cause.** The SDK read its selected indices in ascending order, so its batches held one class. Such a layer uses batch
statistics in eval mode too, which removed the class mean.

**Fix.** For such a model only, the uniform, held-out and stratified samples are assigned to batches by a seeded permutation.
Each batch is still loaded in ascending order, as h5py requires. The same test now gives 94% to 98%, and a version with 93%.

**Cost.** For such a model, reads are not sequential, and updates have other bits.

**Test.** tests/torch/test_batch_statistics.py.

**Still open.** The stratified pass of Kronecker importance evaluates only the classes with too few samples in the uniform sample.
If they are few, shuffling does not make their batches representative, and their means are wrong (`xfail`). Skipping the pass
would leave some classes without statistics.
