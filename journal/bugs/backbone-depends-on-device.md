# The backbone of an attention model depends on the device

**Found by** the first run of the CUDA tests, on one H200 with torch 2.11.0. Eight of ten passed. **Open.**

**Symptom.** `derive_spec` gives another `backbone` on the GPU than on the CPU for `nn.MultiheadAttention` and a `transformers` ViT. The other fields are equal. The features of the two graphs were not compared.

**Cause.** On the CPU, one rule exports the fused attention operator. On a GPU, the export records torch's decomposition of it.

**Attempt.** Running only the attention calls of the export on the CPU passes the CPU tests. It never ran on a GPU, where a mistake would drop the backbone altogether, so it is not applied.

**Test.** Two cases of `tests/torch/test_gpu.py` are expected to fail. Without the comparison of the specs, the ViT passed. The other case then compared 7e-10 with 0 in `feature_map/input_basis`,
which holds only rounding errors because the test's model is its own base. That case needs a base that differs from the model.
