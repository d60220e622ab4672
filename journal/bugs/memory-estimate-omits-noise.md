# The memory estimate omitted the blinding noise

**Found by** an independent review of 16-bit merges.

**Symptom.** One of three members left a bfloat16 layer of 8,192 by 8,192 unchanged, with diagonal importance. A node then used 2.2 GB,
where the documented need was 1.9 GB.

**Cause.** The task keeps two float32 noise factors for each blinded input, up to 16 bytes per parameter in total, and the estimate had no term
for them. Each thread that created an input's noise also held that input's whole change.

**Fix.** The estimate of a layer with diagonal importance includes the factors. The noise is created for one input at a time, and the change
is freed before the factors are drawn. No bit of a merge changes. A Kronecker layer of 2,048 by 2,048 with noise peaked at 46 bytes per
parameter, within its estimate of 47.

**Cost.** The estimate of a square diagonal layer is 30 bytes per parameter instead of 14, in every algorithm and also in rounds without noise.
So fewer such tasks run at once, and a node needs more memory. Creating a tensor's noise uses one thread.

**Test.** `tests/merge/test_noise_memory.py`.
