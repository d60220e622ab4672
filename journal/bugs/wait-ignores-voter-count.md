# `cluster nodes --wait` called it safe to stop one of two voters

**Found by.** An independent test of the operator's tools.

**Symptom.** After `declare-lost` of one of three voters, `--wait` exited with 0. Stopping either remaining voter then failed every
request until it returned.

**Cause.** The command checked that every voter votes, but not that a quorum remains without one.

**Fix.** Once all else is healthy, it fails with `too_few_voters` if there are one or two voters. Waiting would not end, because only
the operator can add a voter.

**Test.** `test_voters_are_replaced_without_losing_data` in tests/cluster/test_operations.py.

**Cost.** A script that runs `--wait` between `declare-lost` and `add-node` gets exit status 1.
