# A model that normalises in place was refused or misread

**Found by.** An independent test of the clients and connectors.

**Symptom.** `Member` raised `input_scale_mismatch`. Without the check, version 1 scored 44% to 57% where its members
had 93%.

**Cause.** The hook kept references to the inputs, and they were read after the model had overwritten them.

**Fix.** The hook copies them.

**Cost.** One copy of each batch while samples are recorded or checked.

**Test.** `test_inputs_are_recorded_before_the_model_normalizes_them_in_place` in tests/torch/test_member_streams.py.
