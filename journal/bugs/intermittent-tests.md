# Tests that could fail now and then

**Found by.** A review of the tests for races and unseeded generators, and shuffled runs with random delays in the
nodes' threads, timers and syncs.

| Test | Cause | Fix |
| --- | --- | --- |
| Each test that pauses a node on SQLite | SIGSTOP inside a commit keeps the write lock, and the coordinator commits four times a second. With syncs of 0 to 20 ms, 7 of 100 pauses kept it. | `FaultCluster.pause` holds the lock until the node has stopped: 0 of 100. |
| `copy_disk`, `test_cluster_leaves_no_process_and_resumes_its_state` | SIGSTOP is asynchronous. A file could be renamed during the copy, and an orphan that stops late gets no SIGHUP. | Wait until every thread has stopped. |
| `test_outcome_is_unknown_only_if_the_transaction_was_sent` | A connection attempt that is pending at the call's timeout counts as sent. That is safe, but the test expects the exact answer. | The test allows one attempt, which ends long before the timeout. |
| The catalog benchmark's test, and others outside `tests/torch` | They drew secret noise seeds or unseeded weights. Two runs gave equal accuracies, so this is a precaution. | The fixture that seeds the generators applies to every test. |
| Flower's deployment test | A secret noise seed. Both runs installed one app into one directory, which Flower does without a lock. Its log stream can end before the last lines arrive. | Each run has its own copy of the app, with a fixed seed and a log file. |
| Storage tests that count replicas | A sync of more than 4 s started a hedged write. | Only the tests of hedging enable it. |
| `test_scrub_continues_after_a_slow_read` | It timed out once. A repair takes a node that does not answer for an empty one, and can overwrite replicas that the scrub has not counted. | The test runs no repair. |
| `test_connections_are_limited_by_address_and_in_total` | On a loaded machine the first address's connections reached their idle timeout, and one address cannot reach the total limit. | The test replaces the connections of both addresses. |
| `test_transactions_at_the_limits_commit` | A commit of 4 MiB takes 0.8 s of a voter's CPU time, and exceeded the call timeout of 6 s on an overloaded machine. | The 6 s now bound each voter's CPU time. The test sends no hedges. |
| `test_forced_quorum_takes_a_revocation_that_the_survivor_missed_from_another_node` | On an overloaded machine, the rotation returned after its 3 s of waiting for the nodes' records, and the test killed the nodes. | The test waits for the record. The tests of restores still rely on the call's own wait. |
| `test_damaged_record_is_read_from_another_voter` | An idle etcd 3.5 kept answering with the intact value, presumably from its read cache, in 26 of 123 runs. One write ended that each time. | Each poll writes another key: 33 of 33 runs passed. |
| `TrainedFederation.run_round` | After the merge had rejected an input, it could change the deadline of a sealed round. | It leaves a sealed round alone. |
| Tests of in-process nodes | A full garbage collection took 0.7 s, which exceeds the hedge delays. | `gc.freeze()` after the collection of the tests. |

**Cost.** Every test run imports torch.

## The proxy test's connection count

`test_a_round_passes_through_the_proxy` counted two connections once, at a load average of 200 on 32 cores. Its long poll of 0.8 s
ended after the 1 s at which the client probes the node on another connection. The test now suspends probes during that poll.
The same run exceeded the timeouts of seven other tests, and took 48 minutes instead of 6; they were not changed.

## The fault matrix at a load of 220

`test_no_fault_breaks_a_promise[power_loss_all-restored_disk-flipped_bits]` once waited 120 s "for each phase to be reached". Pinned to one core,
commit 0314fa8 fails with the same message, already before the first fault. Its logs show no stall: uploads were accepted
every few seconds, and all five rounds were sealed when the time ran out. The test's 35 members and 10 pollers ask for about 275 status
requests a second. The original failure came after the power loss, and its logs were not available, so starvation is its likely cause, not a proven one.

Two later failures, of two tests in `tests/history/test_checker.py`, left their logs. Neither shows a stall: the rounds advanced, and
nodes stood still for 5 to 20 s at a time. The kernel's autogroups had given the whole test run one share of the CPU, and each of about
20 unrelated nodes, which had sessions of their own, another. `nice` does not act across sessions.

The time until a trial's four phases are reached, on one core of an overcommitted host, in one run each:

| Variant | Seconds | Polls |
| --- | --- | --- |
| Unchanged | 212 | 4,444 |
| Concurrent listings of one prefix share a request to etcd | 204 | 4,403 |
| The same, and the pollers back off while even the fastest status request is slow | 199 | 3,219 |

I had guessed that the polls take most of the CPU. Neither change gains enough, so neither was kept; `experiments/starved-trials/` has both. The time
is spread over the nodes (45%), the task processes (30%) and etcd (20%). Ten minutes earlier, one core had needed about 100 s.
The limit of 120 s stays, so a trial needs about two free cores.
