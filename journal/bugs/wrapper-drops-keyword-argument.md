# A `PeftModel` was called without `token_type_ids`

**Found by.** An independent test of the PyTorch client.

**Symptom.** With LoRA on BERT for sentence pairs, version 1 scored 20% where its members had 82%, without a warning.

**Cause.** Only the tensors that `forward` names were taken from a dictionary batch, and the wrapper takes this one through
`**kwargs`. Nothing compared the arguments of the loop with those of the loader.

**Fix.** With `**kwargs`, the names of a submodule that accepts the same call count too. And the first optimizer step refuses
any tensor that only the loop or only the loader passes, if it changes the logits in eval mode. A comparison of names alone
would refuse constant `token_type_ids` and the arguments of a training-only augmentation.

**Cost.** Two collective calls per round, and up to four forward passes if the arguments differ. Only the first batch is
compared, so a mask that is all ones in that batch passes. A comparison in every step would add those forward passes to each.
`test_argument_of_the_loop_that_changes_only_later_batches_is_refused` is marked `xfail`.

**Tests.** `test_dictionary_batch_reaches_a_wrapped_model_through_kwargs` and
`test_argument_that_only_the_loop_or_the_loader_has_is_refused_before_the_first_step` in tests/torch/test_member_arguments.py.
