# A single late input was rebased in its own unit order

**Found by.** A lead from a test of local merges, examined on a cluster.

**Symptom.** A round's only input was one version late and had its hidden units reversed. The published hidden weight was at a
distance of 1.39 from its base, and at 0.22 without the reversal. A late input from an independent start was not aligned either.

**Cause.** A merge of one input had no alignment, although a late input is combined with the base.

**Fix.** Algorithm 3 matches a single late input to its base. Only a tensor that equals the base's counts as frozen for it.
Both orders now give the same digest on the cluster.

**Cost.** Such a merge runs the pinning pass, and a matching if that finds moved units.

**A single current input** was still published in its own order, so a later input from the older base was rebased onto the wrong
units. Algorithm 4 matches it too, but keeps the match only if that halves the squared distance from the base of the elements that move.
An unconditional match would reorder an input that is unrelated to the base, or far from it, which must keep its bits. Over all elements,
the criterion would miss one swap among many units.

**Test.** `test_single_late_input_gives_the_same_model_in_any_unit_order` and `test_late_input_is_rebased_onto_a_version_of_one_permuted_input` in tests/merge/test_unit_order.py.
