# K99: limits and status codes differed from the docs

**Found by.** An independent test of monitoring and the API of e9feae8.

**Symptom.** A steady download at 24 kB/s was aborted. A descriptor of 4,096 tensors with long names got 413. An
oversized chunk without `Content-Length` was stored. A member got 401 on the cluster's routes. `If-Range` was ignored.

**Cause.** The 30 s applied to a write, which waits for a large part of the socket's buffer. The descriptor limit
ignored the keys' lengths. Nothing read past a chunk's size. A token was looked up only in the path's federation.

**Fix.** `TCP_USER_TIMEOUT` measures a download's progress. The limit includes the keys. A chunk's body must end at its
size. Without a federation in the path, the token is looked up in all. A range applies only if `If-Range` matches.

**Cost.** A token that is not the operator's costs a listing of the federations on a cluster route.

**Test.** `tests/api/test_transfer_limits.py`. `tests/api/test_access.py` expected 401 for a member on the cluster's
routes, against the docs, and now expects 403.
