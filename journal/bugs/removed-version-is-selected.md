# A removed version became the best one, or blocked a withdrawal

**Found by.** Independent tests, and a reading of the code.

**Symptom.** Reports returned to a former best version that retention had removed. The withdrawal of the deployed version failed with `version_removed`. The approval of a removed version displaced the real fallback.

**Cause.** The selections knew nothing of removals, and retention nothing of former best versions.

**Fix.** The selections skip removed versions, an approval refuses them, and retention keeps up to two former best versions while the best one depends on a refitted classifier ([design](../design/required-objects.md)).

**Cost.** Up to two more models, and one write of the federation's record per removal.

**Tests.** tests/rounds/test_kept_versions.py.
