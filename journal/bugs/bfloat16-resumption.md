# Open: a resumed 16-bit round gives another update

**Found by.** An independent test of the clients and connectors.

**Symptom.** With bfloat16 parameters and a drift correction, the update's digest differs from an uninterrupted run's.

**Cause.** The correction's rounding errors are carried from step to step, in tensors that no checkpoint holds. A
restart loses at most half a spacing of each weight.

**Attempt.** Each step added the difference of the cumulative corrections, both rounded to the weight's spacing, which
needs no carried state. The digests matched. But in 1,500 simulated steps, the correction's relative error rose from
1.0% to 4.2% on weights of size 0.05, and from 12% to 29% on weights of 1. That harms every run more than the bug harms
a resumed one, so it was undone. Saving the errors would add a float32 copy of the parameters to each checkpoint.

**Test.** `test_correction_of_bfloat16_parameters_depends_only_on_the_saved_progress` in
tests/torch/test_drift_correction.py, an expected failure.
