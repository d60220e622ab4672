# A burst of commits timed out on an overloaded machine

**Found by** `test_burst_of_commits_is_queued`, at a load average of about 200.

**Cause.** Each of 32 slow calls started another attempt every 0.4 s, and each attempt its own TLS handshake. Hundreds of
handshakes then shared the CPU, so calls reached their timeout before one had finished.

**Fix.** A client has at most four handshakes in progress per voter, so a burst opens its connections more slowly.

Failed commits of 500, in three bursts each. The client and the test's relays shared one core with busy loops, on a loaded machine:

| Busy loops | Before | After |
| --- | --- | --- |
| 6 | 0, 465, 498 | 0, 0, 0 |
| 12 | 488, 484, 500 | 466, 448, 494 |

So enough starvation still ends in 503. An additional limit on hedged attempts also gave no failure with 6 loops. It was not
kept, because it can delay a failover.

**Test.** `test_burst_of_calls_starts_few_handshakes_with_a_slow_voter` in `tests/metadata/test_etcd_faults.py`.
