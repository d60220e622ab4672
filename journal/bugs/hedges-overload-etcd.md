# Hedged calls overloaded slow voters

**Found by.** `test_burst_of_commits_is_queued`, in two runs of CI on an overloaded machine.

**Symptom.** A burst of 500 commits ended with `outcome_unknown`, and etcd lost its leader, without any fault.

**Cause.** Once answers took over 0.4 s, each of 32 calls added an attempt every 0.4 s. The first answer cancelled the
others, which closed their connections, so the next hedges needed new TLS handshakes.

**Fix.** A gateway starts at most four hedges at a time, and slower attempts of an answered call may finish. With three
voters and seven busy loops on one core, the burst passed 3 of 3 times in 6 to 8 s; before, it passed once, in 29 s.
With 14 busy loops it still exceeds the timeout of 6 s.

**Cost.** When a voter fails under many concurrent calls, some of them wait longer for their hedge.

**Test.** That test, and `test_slower_attempt_of_an_answered_call_keeps_its_connection` in
tests/metadata/test_etcd_faults.py.
