# The audit listing showed an entry that no commit log had

**Found by** an independent test.

**Symptom.** All etcd data was lost right after the audit log listed `versions_removed`. The restore was complete, but lacked that entry.

**Cause.** No GET outside a federation waited for the commit logs, so that monitoring works while they fail.

**Fix.** `/v1/audit`, `/v1/deletions` and `/v1/operators` wait, because an admin checks there whether a command took effect. Monitoring still does not wait.

**Cost.** These routes fail with `commit_log_unavailable` while fewer than two logs are writable.

**Test.** `tests/recovery/test_following.py::test_nothing_is_confirmed_or_revealed_while_only_one_log_is_writable`.
