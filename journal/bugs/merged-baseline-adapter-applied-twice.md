# A merged `peft` baseline was scored with its adapter applied twice

**Found by.** An independent test.

**Symptom.** With `baseline_model=model` and a frozen, merged adapter, the baseline's score fell from 0.894 to 0.844 after `load_version`.

**Cause.** The copied arrays had the adapter in the base weights and beside them, and were loaded into layers that `load_version` had unmerged.

**Fix.** The baseline of a model with merged adapters is a deep copy of the module, which keeps the merged state.

**Cost.** That copy takes memory on the model's device.

**Test.** `tests/torch/test_peft_exports.py::test_merged_baseline_keeps_its_score_after_load_version`.
