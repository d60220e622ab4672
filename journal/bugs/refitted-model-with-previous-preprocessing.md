# A refitted model had the previous preprocessing

**Found by.** An independent test. The offline case came from a reading of the code.

**Symptom.** After a change of the normalisation, the export scored 36% instead of 99.8%, and `verify` passed. Offline,
`load_version(number)` failed for a version that had been loaded with its refitted classifier.

**Cause.** The configuration was that of the version's own round, but the next round's inputs fitted the classifier. The offline index had
only the refitted entry.

**Fix.** `get_training_config(version=...)` follows `refitted_by` for a refitted version, and the export, `load_version` and `verify` all
ask it. The index records the published model beside the refitted one.

**Cost.** Loading a refitted model repeats the index's requests once. An earlier export with the wrong revision now fails `verify`.

**Tests.** `test_refitted_model_is_one_unit_online_and_offline` in tests/torch/test_deployed_model.py.
