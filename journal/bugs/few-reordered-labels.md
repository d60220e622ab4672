# `start_round` permuted the rows of a few reordered labels

**Found by.** An independent test, and for the retired classes a reading of the code.

**Symptom.** Without an initial model, a member had trained all 200 classes alone, with 2 to 6 labels rotated against the catalog.
`start_round` took those classes from 100% to 0%. A checkpoint in the catalog's order was permuted if it still predicted retired classes.

**Cause.** One sign test on 256 uniform samples answered two questions: whether the classifier is trained, and which order it has. Only the
reordered labels' samples answer the second, and the test needed 10 of them. A retired class counted as an error in the catalog's order only.

**Fix.** `torch/member/row_order.py` separates the questions. If the sign test is undecided, all labels show whether the classifier is trained.
If it is, the batches with up to 16 samples of each reordered label are looked up, and the order with more correct predictions wins, by a
[minimum margin](one-sample-shifts-rows.md). A tie or a smaller margin keeps the default and warns. Retired classes count
like the others.

**Rejected.** Taking the labels' order unless the state directory has seen a round. Members that share a seed or a checkpoint in the catalog's
order would then start from different rows.

**Cost.** None for an untrained model, or if many labels are reordered. Otherwise that one `start_round` loads up to 2,048 samples plus 64 per
label, or all of a list. A label that a stream does not yield by then counts as having no samples. For a small MLP with 200 classes, the
inference takes 80 ms instead of 7. With 4 rotated labels, it finds the labels' order for 20 of 20 trained models instead of none. It reorders
5 of 600 untrained models with 4 to 200 classes, as before. A model with 10 classes and about 30% accuracy mostly counts as untrained.

**Tests.** `test_two_swapped_labels_of_many_keep_their_predictions` and the tests after it in tests/torch/test_own_weights.py.
