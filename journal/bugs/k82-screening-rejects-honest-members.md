# K82: screening rejected honest members

**Found by** an independent test with skewed members and a growing catalog.

**Symptom.** Screening rejected the largest member, one with few classes, and uploads after a large `catalog add`.

**Cause.** It compared a sample of each update's weights, which included columns without a data gradient and the rows of classes
that the update lacked.

**Fix.** The [outlier stage](../design/outlier-stage.md) had already replaced screening, and the three cases pass. Their test showed the same
mistake in the other direction: in a model that is only a classifier, a member with 1,000 classes among members with 20 got the weight
factor 1/512. Such a change is now measured per held row.

**Cost.** None.

**Tests.** `test_the_number_of_catalog_rows_in_an_update_discounts_nobody` and `test_members_of_every_size_keep_their_weight` in
`tests/merge/test_outliers.py`, and `tests/properties`.
