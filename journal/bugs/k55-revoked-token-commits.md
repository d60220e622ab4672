# A revoked token completed its report

**Found by** an independent test of the HTTP API.

**Symptom.** A report whose body arrived after the token's rotation replaced the member's score.

**Cause.** The token was checked when the headers arrived. Only an upload's commit checked it again.

**Fix.** `Call.guard_token` makes every transaction of a member depend on its token: reports, the start of an upload, and
the records of refusals too. It costs one read per transaction.

**Test.** `test_request_without_an_id_does_not_override_one_that_completed_during_its_body` in `tests/api/test_request_ids.py`.
