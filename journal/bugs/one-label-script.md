# A script with one label did not train its class

**Found by.** An independent test found the regression, and a reading of the code the label smoothing.

**Symptom.** With `Trainer` and one class name, the loss was a mean squared error, which moved the class's logit toward 0. The export of the whole catalog had
`problem_type: regression`. A script's own `cross_entropy` also gave other weights than `compute_loss`.

**Cause.** transformers infers a regression from `num_labels == 1`, and stores that in the configuration. Separately, `RecipeLoss` takes the label count times the
smallest target probability for the label smoothing, which is 1 with one label.

**Fix.** During a round, hooks set `problem_type` to `single_label_classification` for each forward pass of the `transformers` model or of an ancestor, since a Lightning script can call `self.model(...)`. It cannot stay set, because transformers refuses to load it
with one label. It is reset when the number of labels changes from or to 1. One label has no smoothing.

**Cost.** A model with one label lists its modules twice per forward pass and hooked module. The logged loss is 0, the cross-entropy of a single logit, so it cannot select the best checkpoint.

**Test.** `tests/integrations/test_one_class.py`.
