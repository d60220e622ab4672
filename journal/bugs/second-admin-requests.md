# Requests for a second admin were evicted, or matched other values

**Found by** an independent test.

**Symptom.** With 260 pending erasures, each command of the second admin evicted a request that a later one needed, and nothing was erased.
`federation change --keep-inputs 4 --quorum 5` was approved by the same command with `--quorum 3`.

**Cause.** The table kept the last 256 requests. The text of the action named only the retention.

**Fix.** An admin's 257th request is refused with `too_many_pending_actions`; the limit is per admin, so that none can block another. The action names every
value of `federation create` and `federation change`, long ones and files by their digest. That of `operator add` says whether it replaces a token.

**Cost.** Such a request that is pending during the upgrade has the earlier text, and must be repeated.

**Tests.** `test_request_beyond_the_limit_is_refused_and_evicts_no_other` and `test_command_with_a_retention_policy_changes_nothing_before_the_second_admin`.
