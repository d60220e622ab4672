# A blinded update was merged again without its noise

**Found by.** An independent test.

**Symptom.** The file, sent again from another machine or with curl, got a second receipt.

**Cause.** The cluster knew only the blinded digest.

**Fix.** The upload names the digest before blinding, which gets a receipt key too. See [the
design](../design/training-identity.md).

**Cost.** One metadata key per blinded upload.

**Tests.** `test_blinded_update_returns_its_receipt_on_another_machine` in tests/client/test_repeated_trainings.py.
