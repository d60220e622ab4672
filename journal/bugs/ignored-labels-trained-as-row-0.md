# A model's own loss trained ignored labels as the first class

**Found by** an independent test.

**Symptom.** With a cosine head and the loss inside `forward`, samples of a retired class or with the label -100 became product 0, at a confidence of 0.99.

**Cause.** The label hook replaced an ignored label by row 0, which a margin needs, and assumed that `compute_loss` would ignore it.

**Fix.** Once a call has returned a loss, the hook passes ignored labels as negative ones. If that first call had a substitute, its loss is multiplied by 0. A
trial call was rejected, because ranks whose batches differ would then wait for each other.

**Cost.** At most one batch per round has no gradient. The finder's script counted the labels of that batch too, so its copy allows one batch and checks the predictions.

**Test.** `test_loss_of_the_model_does_not_train_an_ignored_label_as_the_first_class`.
