# Open: one rejection ends the use of SDK 0.1.0

**Found by.** An independent test of upgrades.

**Symptom.** After a round with any rejected upload, that SDK gets `unexpected_response` for every later version.

**Cause.** A rejection now lists its digests, so that it cannot excuse another dropped receipt. SDK 0.1.0 cannot verify
a manifest with new fields.

**Fix.** None: the signed evidence needs those digests. CHANGELOG.md has the upgrade step.

**Test.** `test_manifest_with_a_rejection_keeps_the_format_of_the_first_sdk` in tests/api/test_rounds.py, an expected
failure.
