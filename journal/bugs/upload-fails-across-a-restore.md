# An upload that was in flight during a restore failed with `request_expired`

**Found by** an independent test: the history checker's `lost_metadata` fault, once, on a loaded machine.

**Symptom.** `Client.upload` raised `request_expired`, although the cluster was available again and nothing had been rejected.

**Cause.** A restore expires every request id. The SDK did not renew the id after an attempt with an unknown outcome, because that attempt may have been
accepted and then rejected, and a new id would upload it again. It gave up in every other case too.

**Fix.** The SDK then continues without an id. The cluster already refuses such a request if it would undo a rejection or displace another upload, and only
then does the SDK raise `request_expired`.

**Test.** `test_upload_continues_after_a_failed_attempt_and_the_expiry_of_its_id` in `tests/api/test_request_ids.py`, which expires the id through the
request log. `test_expired_id_is_not_renewed_after_a_lost_response` still shows the refusal.

**A second cause on the same path.** The refusal cancelled the transfer's timer, which was reset only after the request for the next id. If that request
stalled, `upload` raised `CancelledError`. `test_upload_continues_after_another_one_has_started` failed that way on a loaded machine, and passes there now.
