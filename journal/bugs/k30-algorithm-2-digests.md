# No test pinned algorithm 2

**Found by.** The project's records.

**Symptom.** A change to shared code could break replay unnoticed.

**Fix.** Already fixed: release e9feae8 computed the digests of [514 rounds](../design/released-algorithms.md). The run on another CPU target now
also uses NumPy's baseline instruction set.

**Test.** `tests/merge/released/test_algorithm_2_digests.py`.
