# A script's own checkpoints had the catalog's row order

**Found by.** An independent test.

**Symptom.** With a trainer's callback and the whole catalog in another order, an average of checkpoints was uploaded with permuted rows.
The script's own `state_dict`, and `save_pretrained` under Lightning or of a copy, wrote the catalog's rows under the labels' names.

**Cause.** Two orders with one shape existed, and only the digest of a converted tensor told them apart. Only `Trainer`'s own model
converted its `save_pretrained`.

**Fix.** The model gets the labels' order before the first step, so only one order exists; see [the design](../design/callback-class-order.md).
The model and its copies convert `save_pretrained` under both trainers.

**Cost.** An average that no callback, trainer or module holds, and that the script copies between its own `start_round` and the training,
starts in the catalog's order.

**Tests.** tests/integrations/test_row_order.py; `test_average_of_checkpoints_is_uploaded_under_the_right_names` and
`test_state_dictionary_that_the_script_saves_itself_follows_its_labels` in tests/integrations/test_lightning_evidence.py; and
`tests/integrations/test_transformers_evidence.py::test_copy_of_the_model_that_a_callback_saves_follows_the_labels`.
