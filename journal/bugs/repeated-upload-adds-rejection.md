# A repeated upload wrote its rejection into the next round

**Found by** an independent test of [request ids](k53-late-requests.md) that dropped an upload's response.

**Symptom.** After a cancellation, the SDK's retry put `round_cancelled` into the status and the manifest of the next round,
which was not cancelled. A delayed attempt also replaced the reason of a later rejection with its own.

**Cause.** Each attempt recorded its error in the current round, outside the request log.

**Fix.** An attempt that finds its upload rejected records nothing. A refusal is recorded only in the round in which its
request began.

**Cost.** One read per refusal. A request that begins in one round and is refused in the next gets its error, but no status
lists it.

**Tests.** `test_repeated_upload_adds_no_rejection_to_the_next_round` and
`test_repeated_upload_keeps_the_reason_of_a_later_rejection` in `tests/api/test_request_ids.py`.
