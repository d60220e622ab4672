# A merged `peft` baseline was scored with its adapter applied twice

**Found by.** An independent test.

**Symptom.** With `baseline_model=model` and a frozen, merged adapter, the baseline's score fell from 0.894 to 0.844 after `load_version`.

**Cause.** The copied arrays had the adapter in the base weights and beside them, and were loaded into layers that `load_version` had unmerged.

**Fix.** The copied arrays record which adapters were merged, and scoring restores that state. A first fix copied the module instead. Another independent test showed that this raised
`RuntimeError` with `weight_norm` or a stored activation, and scored 0.048 instead of 0.835 with a compiled `forward`.

**Cost.** None known.

**Tests.** `test_merged_baseline_keeps_its_score_after_load_version` and `test_merged_baseline_needs_no_deep_copy_of_the_model` in `tests/torch/test_peft_exports.py`.
