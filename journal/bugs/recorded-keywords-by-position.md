# Recorded samples took keyword arguments by position

**Found by.** An independent test of the PyTorch client.

**Symptom.** A long stream yielded `(input_ids, attention_mask)`, and the loop passed a tokenizer's dictionary. Version 1
scored 8% where its members had 99%.

**Cause.** The loop's tensors were flattened in the order of the call, so `token_type_ids` was recorded as the mask.

**Fix.** Both calls are bound to the parameter names of `forward`, and nested tensors are matched by path. A call that cannot
be matched is not recorded. The check of the inputs' scale uses the same matching.

**Test.** `test_recorded_keyword_arguments_are_matched_by_name` in tests/torch/test_member_arguments.py.
