# One input stalled a round whose other inputs made a quorum

**Found by.** Earlier trials and the project's records.

**Symptom.** A sealed round retried until the operator acted, if one input had no intact replica or made the merge
overflow.

**Cause.** Only `declare-lost` rejected a lost input, and an overflow names no input.

**Fix.** If the others make a quorum, an input is rejected with `input_lost` once its holders have reported no intact
replica for 30 s. After an overflow, the coordinator bisects the inputs with trial merges, and rejects with
`merge_overflow` those without which a majority merges. Algorithm 3 itself rejected every overflowing input that was
tried. Unreachable holders still delay the round, because they can return.

**Cost.** About 2 log2(K) trial merges per overflowing input among K. Read errors on every replica for over 30 s make
the member upload again.

**Test.** `test_input_without_an_intact_replica_is_rejected_if_the_others_make_a_quorum` in
`tests/node/test_coordinator_faults.py`. Also `tests/end_to_end/test_merge_overflow.py`.
