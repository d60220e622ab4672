# Integer `classes` in another order were no longer renumbered

**Found by** an independent test of the SDK.

**Symptom.** With `classes = [3, 0, 2, ...]` and labels that index it, a 95% model was reported at 14%, and `load_version` loaded version 0.

**Cause.** [An earlier fix](classes-attribute-holds-labels.md) kept labels that are elements of `classes`, even if they are also valid indices.

**Fix.** The labels stay unchanged only if a validation or training label is also out of range as an index of its `classes`.
The order of `classes` is no criterion: ascending ids need renumbering too if the training set lacks one.

**Open.** Labels that are valid both as indices and as elements are read as indices, as in `ImageFolder`. The two cases have equal `classes` and equal labels.

**Cost.** If the validation labels are ambiguous and the training `classes` has gaps, each `Member` reads up to 100,000 training samples once.

**Test.** `test_integer_classes_are_renumbered_unless_they_are_the_labels` in tests/torch/test_member_stacks.py. Its case `permuted-labels` is marked `xfail`.
