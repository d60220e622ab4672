# A JAX member that normalises inside `apply` is rejected

**Found by.** An independent test.

**Symptom.** Each update is rejected with `outlier_inputs`, if the other members normalise their data. The bug is open.

**Cause.** The update reports the scale of the raw inputs.

**Failed attempt.** The update had no input scale if the jaxpr scaled or shifted the sample before every product that reads it. Where all
members share such an `apply`, one with 1/255 of the others' scale was then merged without a message, so the attempt is reverted. Reporting the
normalised scale was rejected, because a PyTorch member that normalises inside its model reports the raw one.

**Tests.** In tests/jax/checks.py, `test_normalization_inside_apply_reports_no_other_input_scale` is expected to fail, and
`test_members_with_one_apply_report_the_ratio_of_their_input_scales` fails with the attempt.
