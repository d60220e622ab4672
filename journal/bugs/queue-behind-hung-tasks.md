# A hanging read of one replica stalled a sealed round for ever

**Found by.** An independent test of the cluster's core, with a file system whose reads block.

**Cause.** Tasks that block in a page fault keep their worker's slots, although their duplicates finish elsewhere. A cheap
task with a large input on that worker was queued only there. Stealing compares the transfer with the estimated backlog,
which was zero, and hedging covered only started tasks.

**Fix.** A task that is queued only on workers whose slots all hold overdue tasks counts as overdue itself, and starts on
an idle worker under the same condition as a duplicate.

**Test.** `test_tasks_that_are_queued_only_on_a_stalled_worker_run_elsewhere`.
