# A layer without outputs failed every merge

**Found by.** An independent test of the merge.

**Symptom.** The spec and the updates were accepted, and the round was delayed forever.

**Cause.** The column count was computed as elements / rows. The norm ratio and the elementwise mean also failed on an empty matrix.

**Fix.** The count is the product of the other axes, and a layer without elements is not solved.

**Cost.** None.

**Test.** `test_empty_layer_merges_with_a_permuted_input` in `tests/merge/averaging/test_degenerate_units.py`.
