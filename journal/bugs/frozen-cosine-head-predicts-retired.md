# A frozen cosine head predicted retired classes

**Found by** an independent test.

**Symptom.** After classes were retired, a version whose members had frozen the cosine head still predicted them.

**Cause.** A retired row is the mean of the active rows, and the head normalises it. A fitted head turns that mean away from the features, but a frozen one cannot.

**Fix.** `merge/classifier/retired_direction.py` gives the retired rows of an unchanged cosine head the negated mean of the members' features. With non-negative features, their logit is never positive.
The next merge reads such a row as the mean of the active rows.

**Signed features are excluded.** An independent test found that after a BatchNorm, the negated mean points at the classes that the round lacks: one fell from 99% to 19%.
So the row is used only if negative components hold at most 1% of the mean's squared norm. That class now keeps 99 to 100% on three seeds.

**Cost.** One small task, in rounds of a cosine head with retired classes.

**Open.** Any unit row is the best one for the features that point along it. Signed features and updates without class statistics still give the mean row.
Without an activation before the head, it took 45 of 3,000 random inputs, and no sample of a class.

**Tests.** `tests/known_issues/test_catalog_changes.py::test_frozen_cosine_head_predicts_no_retired_class`, the tests before and after it, and
`tests/torch/test_cosine_head.py::test_frozen_head_predicts_no_retired_class_on_a_cluster`.
