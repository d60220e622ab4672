# Integer `classes` in another order were no longer renumbered

**Found by** an independent test of the SDK.

**Symptom.** With `classes = [3, 0, 2, ...]` and labels that index it, a 95% model was reported at 14%, and `load_version` loaded version 0.

**Cause.** [An earlier fix](classes-attribute-holds-labels.md) kept labels that are elements of `classes`, even if they are also valid indices.

**Fix.** Labels that are valid both as indices and as elements are renumbered if the data set has `class_to_idx`, or if a training label is
no element of its `classes`. Renumbering all of them was tried: an independent test showed that `classes = labels.unique()` then withdrew a good
version, which e9feae8 approved.

**Open.** Indices of a permutation of 0 to n - 1 without `class_to_idx` stay unchanged, as in e9feae8. The two cases have equal `classes` and equal labels.

**Cost.** If the validation labels are ambiguous and the training `classes` has gaps, each `Member` reads up to 100,000 training samples once.

**Test.** `test_integer_classes_are_renumbered_unless_they_are_the_labels` in tests/torch/test_member_stacks.py. Its case `permuted-ids-without-class-to-idx` is marked `xfail`.
