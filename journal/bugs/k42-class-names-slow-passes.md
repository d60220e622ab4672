# K42: every forward pass visited every class name

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** `finish_round` took 204 s with 200,000 names.

**Cause.** The search for state that a pass can change entered the tables of names.

**Fix.** It recognises such tables in constant time, and omits them.

**Test.** `test_isolation_visits_no_class_name` in tests/torch/test_model_isolation.py.
