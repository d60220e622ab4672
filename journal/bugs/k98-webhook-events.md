# K98: webhook events were missing or reordered, and URLs were rewritten

**Found by.** An independent test of monitoring and the API of e9feae8.

**Symptom.** After a restore, eight events arrived in random order. A repeated refusal and `invalid_labels` sent no
event. `%2F` in a query arrived as `/`.

**Cause.** The outbox is ordered by revision, but a restore wrote it in one transaction, and kept positions of the old
revisions. A refusal with a recorded message wrote nothing. The list of value errors lacked `invalid_labels` and
`invalid_file`. aiohttp requotes a URL that is passed as a string.

**Fix.** A restore gives each event its own revision and resets each position. A repeated refusal writes its event. Both
codes reject the upload. The URL is passed as encoded.

**Cost.** One commit per pending event in a restore, and per repeated refusal. After a restore, a webhook gets every
subscribed event that is still in the outbox, also one that it had accepted.

**Test.** The last two tests in `tests/monitoring/test_webhooks.py`;
`test_chunk_with_repeated_indices_rejects_its_upload` in `tests/api/test_transfer_limits.py`.
