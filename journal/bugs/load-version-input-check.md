# `load_version` skipped the check of the validation inputs

**Found by.** An independent test of the clients and connectors.

**Symptom.** With `class_counts`, scores on unnormalised inputs were reported to the cluster.

**Cause.** The check ran only where labels had to be counted.

**Fix.** It runs whenever `load_version` reports.

**Test.** `test_load_version_checks_the_validation_inputs_although_the_counts_are_given` in
tests/torch/test_member_streams.py.
