# K88: a version was loaded as a legacy checkpoint

**Found by.** An independent test of the PyTorch connector of e9feae8.

**Symptom.** A quantization observer's `eps` was 1.2e-7 after `load_model`, where the version had 2.4e-4.

**Cause.** `load_state_dict` reads each module's version from the `_metadata` attribute, which a plain dictionary lacks.
Modules then convert the values as if an old torch had written them.

**Fix.** `load_model` replaces the values in the model's own state dictionary, which has that attribute.

**Test.** `test_published_model_is_not_loaded_as_a_legacy_checkpoint` in tests/torch/test_member_inputs.py.
