# A script's own checkpoints had the catalog's row order

**Found by.** An independent test.

**Symptom.** With a trainer's callback and the whole catalog in another order, an average of checkpoints was uploaded with permuted rows.
The script's own `state_dict`, and `save_pretrained` under Lightning or of a copy, wrote the catalog's rows under the labels' names.

**Cause.** Two orders with one shape existed, and only the digest of a converted tensor told them apart. Only `Trainer`'s own model
converted its `save_pretrained`.

**Fix.** In a round that the callback starts, the model gets the labels' order before the first step, so only one order exists; see [the design](../design/callback-class-order.md).
The model and its copies convert `save_pretrained` under both trainers.

**Failed attempt.** The callback also reordered the rows in a round that the script had started. A snapshot from before `fit` then had the
other order, and an interpolation with it fell from 99% to about 50%. Such a round keeps the catalog's order again, so its average of
checkpoints and its own `state_dict` stay open bugs. In a callback's round, `load_model` keeps the labels' order.

**Tests.** tests/integrations/test_row_order.py; `test_average_of_checkpoints_is_uploaded_under_the_right_names` and
`test_state_dictionary_that_the_script_saves_itself_follows_its_labels` in tests/integrations/test_lightning_evidence.py; and
`tests/integrations/test_transformers_evidence.py::test_copy_of_the_model_that_a_callback_saves_follows_the_labels`.
