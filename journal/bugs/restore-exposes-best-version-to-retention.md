# After a restore, retention deleted the deployed version

**Found by.** An independent test.

**Symptom.** The versions that the operator was asked to approve again were gone within a second.

**Cause.** The restore removes the approvals, for which alone retention had spared them.

**Fix.** The restore records them in `unconfirmed_origins` ([design](../design/required-objects.md)).

**Cost.** Up to five models per restore, until two later versions are approved.

**Tests.** tests/rounds/test_kept_versions.py.
