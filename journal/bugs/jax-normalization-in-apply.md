# A JAX member that normalised inside `apply` was rejected

**Found by.** An independent test.

**Symptom.** Each update was rejected with `outlier_inputs`, if the other members normalised their data.

**Cause.** The update reported the scale of the raw inputs.

**Fix.** If the jaxpr scales or shifts the sample before every product that reads it, the update has no input scale, as with uint8 inputs.
Reporting the normalised scale was rejected, because a PyTorch member that normalises inside its model reports the raw one.

**Cost.** The merge does not compare such a member's input scale, so it misses a repeated normalisation there.

**Test.** `tests/jax/checks.py::test_normalization_inside_apply_reports_no_other_input_scale`.
