# Four smaller faults of the client

**Found by** an independent test of the SDK.

**Symptom.** A forked child kept a download's lock. Returning a cached model failed a merge that read it. The operator's
`evidence export --offline` needed a node. SDK 0.1.0 refused the credentials of a reused name.

**Cause.** A child inherits `flock`. The cache recorded a use in the file's times. The operator's state directory
depended on a response. SDK 0.1.0 refuses the key `federation_id`.

**Fix.** A child closes inherited locks. A separate file records the use. The offline export finds its directory on
disk. The id is a comment; for a reused name it also follows the CA certificate, whose text selects the state directory
in both earlier SDKs.

**Cost.** If a member of an existing federation with a reused name gets a new token before it upgrades, its SDK starts a
new state directory, unless the new file replaces the earlier one in the operator's output directory.

**Test.** `tests/client/test_cache.py`, `tests/client/test_state.py`.
