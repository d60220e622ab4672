# A repeated `prometheus-config` needed permission to change owners

**Found by.** A review of [the fix that keeps the owner](prometheus-config-resets-owner.md).

**Symptom.** The command failed if `fchown` was refused, although the files were writable. The refusal was injected.

**Cause.** Only root can give the replacing file another owner, or a group of which the user is not a member.

**Fix.** A file that the user may not replace is rewritten in place and synced.

**Cost.** That write is not atomic; after an interruption, run the command again.

**Test.** `test_repeated_prometheus_config_needs_no_permission_to_chown` in `tests/cli/test_local_files.py`.
