# A collective operation in `loss_function` deadlocked the ranks

**Found by** an independent test of the clients.

**Symptom.** With accelerate on two ranks, `start_round` never returned for DETR, whose loss calls `all_reduce`.

**Cause.** Rank 0 alone creates updates and scores versions, while the other ranks wait for its result.

**Fix.** `member/collectives.py` emulates `all_reduce` and `barrier` in those calls, and refuses the other operations. An emulated `all_gather`
would duplicate the samples, and so falsify a retrieval score. A temporary default group of one rank would affect other threads, and
contradict the world size that accelerate caches.

**Cost.** The methods of `ProcessGroup` are wrapped during those calls. A loss or a score that gathers needs a local variant for `Member`.

**Test.** tests/torch/test_member_collectives.py.
