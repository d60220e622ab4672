# Validation labels were renumbered although `classes` held the labels

**Found by** an independent test of the clients.

**Symptom.** With `dataset.classes = sorted(set(labels))`, a validation set that lacked a training class was refused with `invalid_labels`.
One with all classes was scored against wrong labels.

**Cause.** `align_validation_labels` read every `classes` list as `ImageFolder`'s, where label i is `classes[i]`.

**Fix.** The labels stay unchanged if `classes` holds integers and every validation label is one of them. Other integers, such as product ids, are still
matched as names. [A later fix](integer-classes-not-renumbered.md) narrows this rule.

**Cost.** At most one more pass over such a validation set for each `Member`.

**Test.** `test_integer_classes_are_renumbered_unless_they_are_the_labels` in tests/torch/test_member_stacks.py.
