# Adapters that peft had widened were refused after the training

**Found by.** An independent test.

**Symptom.** With bfloat16 adapters and `load_best_model_at_end`, the cluster answered `wrong_dtype`, and the round was
closed.

**Cause.** peft converts adapters to float32 when it loads them, and the update was not compared with the spec before it was
saved.

**Fix.** The update is created in the spec's dtypes. One that does not fit the spec is not saved, so the round stays
unfinished.

**Cost.** None.

**Tests.** `test_widened_parameters_are_uploaded_in_the_dtype_of_the_spec` in tests/torch/test_member_lifecycle.py.
