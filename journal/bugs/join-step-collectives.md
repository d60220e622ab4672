# Optimizer steps stalled or deadlocked under `DistributedDataParallel.join`

**Found by.** An independent test of the PyTorch client, as three bugs.

**Symptoms.** With uneven shards:

1. From the second epoch on, every second step could take 10 s.
2. A rollback during training deadlocked 2 of 5 jobs.
3. A job that resumed from a checkpoint taken after one shard had ended deadlocked at every restart.

**Cause.** Optimizer steps ran collectives, and a joined rank takes no steps. The sum of the label counts therefore had a
timeout, after which the ranks read one total in different steps (1). If it held rank 0's error, one rank blocked in
a broadcast while the other began its next step (2). The checks of the first step had no timeout at all (3).

**Fix.** A rank announces each such call, and all ranks run it (`torch/member/step_calls.py`). A joined rank answers inside
`Join.__exit__`, before it shadows the next `Joinable`. The active ranks answer at the matching `notify_join_context`, and
every rank does in `finish_round`. So ranks may also step after different batches. No timeout remains.

**Rejected designs.** A `JoinHook` needs the loop to pass another `Joinable`, and runs per forward pass, so a checkpoint would
lack its last step's counts. A hook on the `DistributedDataParallel` instance is impossible: `Member` may only know the inner
model, and a rank without batches never calls it.

**Cost.** One all-reduce of an integer per rank in each step, and under `Join` one more per `Joinable` and iteration. Four
methods of `Join` are wrapped in a process with several ranks; `_get_num_nonjoined_procs` is private. A rank that steps alone
while another blocks in a collective of the program's own, outside `Join`, now waits indefinitely instead of 10 s.

**Tests.** tests/torch/test_member_join.py. The first test compares the summed counts after every step of three epochs.
