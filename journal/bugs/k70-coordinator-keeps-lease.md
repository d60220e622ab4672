# A coordinator that could not merge kept the lease

**Found by.** An independent test of rounds under faults.

**Symptom.** A coordinator that was cut off from two of four peers stalled a round, or published without data that the
others could read.

**Cause.** One live peer sufficed to keep the lease, and the coordinator took its own view for the cluster's.

**Fix.** After 10 s of failures that may be its own, the coordinator lets the lease expire and defers to the others.
That also covers a node that cannot start task processes or store a model. Data is unavailable only if no peer reaches a
holder either, or if the holders report no intact replica. A replay is handed over in a partial partition.
So is the choice of a repeated merge's noise, where the cut-off coordinator chose a variance of 2 instead of 0.

**Cost.** A failure that every node has, such as full disks, moves the lease once per node in 10 minutes. Each move
leaves 4 to 8 s without a coordinator, and clears `delay_reason` until the next failure. A node that has resigned takes
over after 8 s instead of 1.5 s.

**Test.** `test_coordinator_that_is_cut_off_from_an_old_base_resigns` and
`test_coordinator_that_cannot_run_tasks_resigns` in `tests/node/test_coordinator_faults.py`. The original reproduction
required a carried update; a copy that requires an old base passes, whether the unreachable peers hold that base or an
upload. The original still fails, because [no update is carried](k32-differences-reveal-members.md) any more.
