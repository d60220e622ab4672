# Any rejection excused a dropped receipt

**Found by** earlier trials and the project's records.

**Symptom.** `evidence verify` reported a dropped update as rejected if the manifest had any rejection of its member.

**Cause.** A manifest's rejection named no update.

**Fix.** Its [signed statement](rejection-breaks-first-sdk.md) has `digests`, one per rejected receipt.

**Cost.** A rejection that an earlier release recorded has none, and still counts for all of the member's receipts of
its round. Without that rule, honest rejections of that release would be reported as violations.
The signed data lacks the digests, so the manual states this as a limit.

**Test.** `test_only_a_rejection_of_the_same_upload_excuses_a_receipt` in `tests/end_to_end/test_evidence.py`.
