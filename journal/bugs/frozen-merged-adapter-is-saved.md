# `save_model` wrote a merged adapter that members would apply twice

**Found by.** A reading of the code.

**Symptom.** After `PeftModel.from_pretrained` and `merge_adapter()`, the file had the adapter both in the base weights and beside them.

**Cause.** A frozen adapter passed for one that every member merges, but `from_pretrained` freezes every parameter by default.

**Fix.** `save_model` refuses a merged adapter in a model without trainable parameters, which no member trains in that state.

**Cost.** A frozen, merged backbone under a trainable head is still saved, so every member must merge it too.

**Test.** `tests/torch/test_peft_exports.py::test_merged_model_that_from_pretrained_has_frozen_is_not_saved`.
