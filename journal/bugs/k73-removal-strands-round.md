# A removal left a round fewer members than its quorum

**Found by.** An independent test of rounds under faults.

**Symptom.** After one member was added and another removed, the open round could never seal. The same followed a
removal after `federation change --quorum`. A rejected carried update left no trace, but no update is carried any more.

**Cause.** The removal checked only the federation's members and quorum, which apply from the next round.

**Fix.** A removal counts the round's members and the accepted uploads of removed ones. If they are fewer than the
round's quorum, the added members join the round at once. If that is not enough, the round's quorum falls to their
number, or the removal is refused if that would be below the federation's.

**Cost.** A replacement can join a round late, and have less time before its deadline. A reused name cannot join.

**Test.** `test_replacement_joins_the_open_round_that_needs_it_for_its_quorum` and the two tests after it in
`tests/api/test_rounds.py`.
