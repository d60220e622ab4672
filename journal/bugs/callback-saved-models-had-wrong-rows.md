# Models that a script saved or loaded in a round had the wrong class order

**Found by** independent tests.

**Symptom.** `trainer.save_model()` in `iterate_rounds` wrote the catalog's rows under the member's names (86% to 0.5%). Lightning's
`save_weights_only`, and a network in `save_hyperparameters()`, loaded with 0%. Loading the best checkpoint in `on_train_end` uploaded permuted
rows. SWA's state made `test(ckpt_path="best")` fail.

**Cause.** Only `on_save_checkpoint` converted, and only top-level dictionaries; only Lightning's loader converted back. `save_model` was wrapped only
during `train`.

**Fix and cost.** See [the design](../design/callback-class-order.md). `save_model` during `train` now writes the labels' rows, not the catalog's.
The warning of `load_version` about the logits' order is no longer suppressed after a callback's round.

**Tests.** `tests/integrations/test_lightning_evidence.py` and `test_transformers_evidence.py`.
