# The digest depended on the CPU

**Found by.** An independent test of the merge.

**Symptom.** A version with 0.0 and -0.0 in a buffer did not replay without AVX-512.

**Cause.** The vote takes the middle of an unstable sort, and NumPy selects its sort by CPU. The digest tests varied only Numba's target.

**Fix.** Algorithm 3 publishes a voted zero as +0.0. `run_on_other_target` also disables NumPy's optional instruction sets.
Algorithm 2 is unchanged: its manifests do not record the CPU, so any other rule would break replays that work today.

**Cost.** None.

**Test.** `test_buffer_with_zeros_of_both_signs_has_one_digest_on_every_cpu_target` in `tests/merge/test_determinism.py`.
