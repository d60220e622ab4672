# A functional collective deadlocked `start_round`

**Found by** an independent test of the fixes for several ranks.

**Symptom.** Rank 0 blocked in `wait_tensor`.

**Cause.** `torch.ops._c10d_functional` does not call the wrapped methods of `ProcessGroup`.

**Fix.** Those operators are refused too, unless their group has one rank.

**Cost.** torch's private `OpOverloadPacket.__call__` is wrapped while one rank runs alone. A direct call of an overload is not intercepted.

**Test.** `test_functional_collectives_on_first_rank_are_refused` in tests/torch/test_member_collectives.py.
`test_overload_of_a_collective_on_an_isolated_rank_is_refused` (xfail) shows the open part.
