# `score_models` skipped the published adapters of a merged `peft` model

**Found by.** An independent test.

**Symptom.** After `merge_adapter()`, the loaded version's own file scored 0.26 instead of 0.97.

**Cause.** The published tensors replaced the model's own, but the layers stayed marked as merged, and so skipped their adapters.

**Fix.** `score_models` unmerges the isolated model by the rule of `load_model`. The isolation restores the merged weights bit for bit.

**Cost.** A copy of each merged layer. The own model is scored unmerged, which differs by rounding.

**Tests.** `test_merged_model_scores_like_its_own_published_weights` and the two before it in tests/torch/test_peft_exports.py.
