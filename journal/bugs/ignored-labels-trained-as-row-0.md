# A model's own loss trained ignored labels as the first class

**Found by** an independent test.

**Symptom.** With a cosine head and the loss inside `forward`, samples of a retired class or with the label -100 became product 0, at a confidence of 0.99.

**Cause.** The label hook replaced an ignored label by row 0, which a margin needs, and assumed that `compute_loss` would ignore it.

**Fix.** Once a training call has returned a scalar with a gradient, the hook replaces each ignored sample by another of its batch. If a call still has a
substitute label, its loss gets no gradient. A trial call was rejected, because ranks whose batches differ would wait for each other. The first fix passed
-100 instead; an independent test showed that this crashes a margin that uses `one_hot`, and that it missed a loss in a named tuple.

**Cost.** At most one batch per round has no gradient, and such a model's batches wait for one value from the GPU. In evaluation mode its loss still counts the
substitutes. The finder's script counted the labels that the loss got, so its copy checks the predictions instead.

**Test.** `test_loss_of_the_model_does_not_train_an_ignored_label_as_the_first_class`.
