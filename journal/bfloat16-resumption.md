# A resumed 16-bit round gave another update

**Found by.** An independent test of the clients and connectors.

**Symptom.** With bfloat16 parameters and a drift correction, the update's digest differed from an uninterrupted run's.

**Cause.** The correction's rounding errors were carried from step to step, in tensors that no checkpoint held.

**Fix.** Each step adds the difference of the cumulative corrections after and before it, both rounded to the weight's
spacing. That needs only the progress that the checkpoint has, and saves a float32 copy of the parameters.

**Cost.** A weight's spacing changes as it trains, which adds rounding errors. In 1,500 simulated noisy steps on
bfloat16 weights of size 0.05, a correction of size 0.01 had a relative error of 4.2% instead of 1.0%; on weights of 1,
29% instead of 12%. Each step has more elementwise operations. Neither a model's accuracy nor the time was measured.

**Test.** `test_correction_of_bfloat16_parameters_depends_only_on_the_saved_progress` in
tests/torch/test_drift_correction.py.
