# K14: the order of the logits changed after `catalog add`

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** Logits flipped between label order and catalog order, `id2label` was stale, and a validation set without
one class directory scored 0.

**Cause.** The order depended on the classifier's size, and labels were matched by index.

**Fix.** Logits always follow the catalog, `load_model` updates `id2label`, and validation classes are matched by name.

**Test.** `test_logits_follow_the_catalog_whatever_the_size_of_the_classifier` and
`test_validation_set_with_other_class_directories_is_renumbered` in tests/torch/test_member_stacks.py.
