# `load_version` dropped the refitted classifier of a given version

**Found by.** An independent test of the clients and connectors.

**Symptom.** `load_version(client.get_best_version())` loaded a model with 62% accuracy, where the download of that
version had 89%.

**Cause.** The version was fetched again by its number, without `is_refitted`.

**Fix.** The flag is kept.

**Test.** `test_given_version_is_loaded_with_its_refitted_classifier` in tests/torch/test_best_version.py.
