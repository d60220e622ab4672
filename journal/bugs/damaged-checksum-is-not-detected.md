# A flipped bit in a record's checksum was not detected

**Found by** an independent review of [record checksums](k48-damaged-record.md), and shown by a unit test.

**Symptom.** The read returned the record with its damaged trailer, which is mostly invalid JSON, instead of using another voter.

**Cause.** A value without an exact trailer counted as a record of an earlier release.

**Fix.** Either half of a trailer identifies it. It costs nothing.

**Test.** `test_no_flipped_bit_changes_a_record_and_earlier_releases_stay_compatible` in `tests/metadata/test_integrity.py` now
requires an `IntegrityError` for every bit.
