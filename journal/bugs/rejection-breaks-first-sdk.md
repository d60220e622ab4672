# One rejection ended the use of SDK 0.1.0

**Found by.** An independent test of upgrades.

**Symptom.** After a round with any rejected upload, that SDK got `unexpected_response` for every later version.

**Cause.** A manifest's rejection listed its digests, so that it could not excuse another dropped receipt. SDK 0.1.0
cannot verify a manifest with new fields.

**Fix.** The version's record holds the digests, and a node signs them beside the manifest, as `rejected_receipts`. The
SDKs of 0.1.0 and e9feae8 both read such a version from a real cluster.

**Cost.** The hash chain does not cover the digests; the signature does. A node of an earlier release signs without them.
`wait_for_pending_version` makes one more request if the manifest has a rejection of the member.

**Test.** `test_manifest_with_a_rejection_keeps_the_format_of_the_first_sdk` in tests/api/test_rounds.py, and
`test_only_a_rejection_of_the_same_upload_excuses_a_receipt` in tests/end_to_end/test_evidence.py.
