# A delayed request overrode a later one

**Found by** an independent test that paused a node during the operator's calls.

**Symptom.** The SDK completed the call on another node. The resumed node then executed the abandoned attempt: a revoked
token worked again, a withdrawn version was approved, a deleted federation returned, or its successor was pruned.

**Cause.** A repetition was recognised only by the present state, which a later command had changed.

## Options

| Option | Result |
| --- | --- |
| A random id, stored with the effect | It misses an attempt whose caller gave up, since no attempt stored the id. |
| A deadline in each request | It needs clocks that agree, and a pause between the check and the commit defeats it. |
| One counter as the precondition of all commands | Unrelated concurrent commands would fail each other. |
| An id that names a position in a log of the caller's requests | Chosen. |

## Fix

`metadata/request_log.py` keeps one log for the operator and one per member. The transaction of each command appends its
digest, its subjects and its outcome, also for a refusal or a command without an effect. The entries after the id's
position show whether an attempt has committed, and whether a request on the same subject has overtaken it. The route
table names the subjects. `put_chunk` and `commit_upload` need
none: they name an upload, whose state only advances.

**Cost.** One more request per writing call, uploads included. A refusal now costs a commit. One node runs a caller's
commands one at a time. Of two concurrent, different commands on one subject, one can fail with `request_superseded`.
A log keeps 512 entries for the operator and 64 for a member.

**Requests without an id.** At first they got one when the node read them, which did not cover a delay before that.

| Option | Result |
| --- | --- |
| Refuse them all with 428 | Breaks the documented upload with one `curl` call, although a first upload or report undoes nothing. |
| Treat them as older than the whole log | Every operator's request conflicts with the federation's creation, and every upload with the previous round's. |
| Always refuse the operator's, and a member's only if it would replace or revive something | Chosen. |

**Test.** `tests/api/test_request_ids.py`, which delays an attempt of each writing route in the table.

A second independent test found the same fault in single-request uploads, where a retry undid `round reject`. Five of the
original reproductions start their fault before the call, so it now hits the read of the id. They were repeated with the
fault moved to just before the writing request, and the same checks.

The first version of the fix refused one of several equal concurrent uploads now and then: it judged by reads from before the
other's commit. It now prepares the transaction again before it refuses (`tests/metadata/test_request_log.py`).
