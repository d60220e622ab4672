# `derive_spec` failed on unusual second outputs

**Found by.** An independent test of the fixes to the PyTorch connector.

**Symptom.** After the fix of K85, an output with `__slots__` or a sparse tensor raised an exception. A second output
with -inf or with random values froze every group. The key-value cache of a small Llama cost 2 of its 5 groups. A
training-only output of the same size as that of eval mode was still permuted.

**Cause.** Only `__dict__` was searched. The proof subtracted infinities, and each of its passes drew other random
numbers. The cache counted as an output. The two modes were compared by their outputs' size alone.

**Fix.** Slots are searched, and the cache is skipped. The proof is seeded on the CPU, and bounds the tolerance
that a large value can set. The modes are also compared by the tensors behind each output.

**Test.** `test_units_of_a_second_output_keep_their_order`, `test_training_mode_output_of_the_same_size_keeps_its_order`
and `test_key_value_cache_freezes_no_units` in tests/torch/test_derive_spec.py.
