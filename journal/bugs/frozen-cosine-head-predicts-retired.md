# A frozen cosine head predicted retired classes

**Found by** an independent test.

**Symptom.** After classes were retired, a version whose members had frozen the cosine head still predicted them.

**Cause.** A retired row is the mean of the active rows, and the head normalises it. A fitted head turns that mean away from the features, but a frozen one cannot.

**Fix.** `merge/classifier/retired_direction.py` gives the retired rows of an unchanged cosine head the negated mean of the members' features. With non-negative features, their logit is never positive.
The next merge reads such a row as the mean of the active rows.

**Cost.** One small task, in rounds of a cosine head with retired classes.

**Open.** Any unit row is the best one for the features that point along it. Updates without class statistics still give the mean row.

**Tests.** `tests/known_issues/test_catalog_changes.py::test_frozen_cosine_head_predicts_no_retired_class` and
`tests/torch/test_cosine_head.py::test_frozen_head_predicts_no_retired_class_on_a_cluster`.
