# `cluster nodes --wait` did not say what it waited for

**Found by** a review of the storage and recovery code.

**Symptom.** With a node down or a full disk, the command waited without output.

**Cause.** It had only a progress bar of healthy nodes.

**Fix.** It prints each new cause: a node that does not answer, a voter without a vote, or chunks that two hosts have
not verified. It still has no timeout, because a repair can take hours.

**Cost.** None.

**Test.** `test_wait_reports_the_node_that_it_waits_for`.
