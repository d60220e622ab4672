# A stopped fork server stalled a round

**Found by.** An independent test, in a review of the executor. It was reproduced with SIGSTOP on a local cluster.

**Symptom.** With the coordinator's fork server stopped, a round of a 400-layer model was unpublished after 70 s, without a
`delay_reason`. A small model stalled if all fork servers were stopped; with only one, hedged tasks published it in 9 s.

**Cause.** Neither sending the job nor starting a task process had a timeout, and only a fork server that had exited was replaced.
A job that exceeds the socket's buffer blocks the coordinator before it schedules a task, so nothing is hedged.

**Fix.** Both waits time out after 30 s, and the worker then fails like any other. The fork server acknowledges its start and each
fork, and the next job replaces one whose acknowledgement is overdue. The two rounds publish after 39 s and 33 s.

**Cost.** One byte per job. The start may compile the kernels, so a fork server that hangs in it is replaced only after 10 minutes.

**Test.** tests/node/test_fork_timeouts.py.
