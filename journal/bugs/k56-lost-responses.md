# A lost response left a member without a token, and other traces

**Found by** independent tests that dropped responses and repeated commands.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A new member existed, and its token was gone. | The SDK deleted the staged file after any error. | It keeps `.MEMBER.pending` unless the request was refused, and the next call sends that token. A repeated creation also matches another staged copy of its initial model. |
| A copy of the initial model outlasted a complete deletion. | Each attempt staged a copy that belonged to no federation. | All attempts with one [request id](k53-late-requests.md) share a copy. A deletion also purges the copies of its initial model that were staged before it. |
| `round_changed` and `member_erased` were audited twice. | Neither recognised a repetition. | Both write nothing if nothing changes. |
| Cancelling a round that a rollback had ended succeeded. | Any outcome with a reason counted as a repetition. | Only the same action with the same reason does. |

**Cost.** Each credentials file is written twice. The SDK [sends an initial model again](concurrent-calls-refused.md) if a
federation with the same one is deleted between the model's transfer and the creation.

**Tests.** The last three in `tests/api/test_request_ids.py`.

**The script** `lost_response_discards_credentials` drops the response before the commit, which the fix prevents. An independent
test adapted a copy that drops it after the commit; that copy passes, and fails on e9feae8.
