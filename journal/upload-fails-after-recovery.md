# An upload that was retried through a forced quorum failed

**Found by** an independent test of [request ids](k53-late-requests.md).

**Symptom.** `upload` raised `request_expired` instead of getting the recovered federation's answer. That answer is
`base_version_too_old` if the recovery has restored a version.

**Cause.** A recovery expires all request ids, and the SDK renewed only a superseded one.

**Fix.** An upload or a replay also continues with a new id after an expiry. An accepted update is recognised by its digest.

**Cost.** An update is accepted again if, during one call, its response is lost, it is rejected, and its id expires.

**Test.** `test_upload_continues_after_its_id_has_expired` in `tests/api/test_request_ids.py`.
