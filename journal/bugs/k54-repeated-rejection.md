# One rejection also deleted the corrected upload

**Found by** an independent test that dropped the response to `round reject`.

**Symptom.** The member uploaded a correction, and the SDK's retry rejected and deleted it.

**Cause.** The request names a member and a round, but no upload.

**Fix.** The retry has the same [request id](k53-late-requests.md), and gets the first attempt's outcome. The id also holds the
store's revision, and a rejection spares an upload that was accepted after it. A request without an id that repeats the
reason of the member's last rejection is refused with `upload_replaced`.

**Cost.** A client without request ids needs another reason to reject the same member twice in a round.

**Tests.** `test_rejection_spares_an_upload_that_the_caller_cannot_have_meant` and the `reject_input` cases in
`tests/api/test_request_ids.py`.
