# Pauses and restarts counted as crashes, and failures dropped old bases

**Found by.** Earlier trials and the project's records.

**Symptom.** Three pauses of the coordinator delayed a round by 2 minutes, and a rolling restart failed a replay. Five
failures of any cause, or five polls during that backoff, dropped every old base.

**Cause.** Any process that missed a heartbeat had crashed, for good. The fifth failure was blamed on the optional data
without evidence.

**Fix.** A node records its graceful stop. An interruption counts only while one of its processes neither answers nor
has such a record. No count of failures omits anything: an old base is omitted only if no node can read it for 30 s,
with the audit entry `merge_data_omitted`.

**Cost.** One write per stop, which waits up to 3 s without a metadata quorum. A round waits 30 s for an unreadable old
base. Two nodes that are both still paused count as two crashes until they resume.

**Test.** `test_pauses_of_the_coordinator_are_no_crashes` and `test_rolling_restart_delays_no_merge_and_fails_no_replay`
in `tests/node/test_coordinator_faults.py`. The original reproduction required a carried update; a copy that requires a
late member's old base passes.
