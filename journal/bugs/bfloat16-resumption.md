# A resumed 16-bit round gives another update

**Found by.** An independent test of the clients and connectors.

**Symptom.** With bfloat16 parameters and a drift correction, the update's digest differs from an uninterrupted run's.

**Cause.** The correction's rounding errors are carried from step to step, in tensors that no checkpoint holds. A
restart loses at most half a spacing of each weight.

**Attempt.** Each step added the difference of the cumulative corrections, both rounded to the weight's spacing, which
needs no carried state. The digests matched. But in 1,500 simulated steps, the correction's relative error rose from
1.0% to 4.2% on weights of size 0.05, and from 12% to 29% on weights of 1. That harms every run more than the bug harms
a resumed one, so it was undone. Saving the errors would add a float32 copy of the parameters to each checkpoint.

**Decision.** Intended: every step of a 16-bit optimizer loses as much to rounding as one restart does.

**Test.** `test_restart_changes_the_correction_of_bfloat16_parameters_only_by_rounding` in tests/torch/test_drift_correction.py.
