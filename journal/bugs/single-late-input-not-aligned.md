# A single late input was rebased in its own unit order

**Found by.** A lead from a test of local merges, examined on a cluster.

**Symptom.** A round's only input was one version late and had its hidden units reversed. The published hidden weight was at a
distance of 1.39 from its base, and at 0.22 without the reversal. A late input from an independent start was not aligned either.

**Cause.** A merge of one input had no alignment, although a late input is combined with the base.

**Fix.** Algorithm 3 matches a single late input to its base. Only a tensor that equals the base's counts as frozen for it.
Both orders now give the same digest on the cluster.

**Cost.** Such a merge runs the pinning pass, and a matching if that finds moved units.

**Open.** A single input that is not late is published in its own order, because a tensor that is identical in all inputs must
keep its bits. That model is correct. But if the input was permuted, a later input from the older base is rebased onto the wrong
units. `test_late_input_is_rebased_onto_a_version_of_one_permuted_input` is marked `xfail`.

**Test.** `test_single_late_input_gives_the_same_model_in_any_unit_order` in tests/merge/test_unit_order.py.
