# Stores got an unreviewed classifier as approved

**Found by.** An independent test.

**Symptom.** After a round with swapped labels, `download --approved` gave "version 1, approved" with that round's classifier: 100% fell to
50%.

**Cause.** A refitted classifier was deployed until reports rejected it. Only `load_version` checked it, and only if the member had data.

**Fix.** It is deployed once a review has compared the base with and without it, and has not rejected it (`Review.is_refit_compared`). A
stored review without that field keeps its effect. A refitted model that is requested explicitly, or verified, has the status `unreviewed`
until then. A `Version` with `is_refitted` names its classifier, so a later merge's cannot replace it. The member's own check of an
unreviewed classifier is deleted.

**Cost.** A good classifier reaches production with the next review, not with its publication. Without reports that score it, it is never
the default. Describing a version that has a refit reads one more record.

**Tests.** `test_classifier_is_not_approved_until_reports_have_scored_it` and `test_withdrawn_classifier_is_not_replaced_by_a_later_one` in
tests/torch/test_deployed_model.py.
