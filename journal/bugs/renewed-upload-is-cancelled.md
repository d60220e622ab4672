# A superseded small upload raised `CancelledError`

**Found by** an independent test of [request ids](k53-late-requests.md).

**Symptom.** When one member uploaded different updates under 1 MiB at once, a call raised a raw `CancelledError`.

**Cause.** The refusal of the first id cancelled the transfer's timer, which the attempts with the new id shared.

**Fix.** Each id starts with an active timer. It costs nothing.

**Test.** `test_upload_continues_after_another_one_has_started` in `tests/api/test_request_ids.py`.
