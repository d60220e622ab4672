# The memory estimate ignored the factors' rank and `memory.high`

**Found by.** Earlier trials and the project's records.

**Symptom.** A federation was admitted for factors of rank 32, and then accepted rank 128.

**Cause.** The estimate is made before any update exists.

**Fix.** An update above rank 32 is refused with `insufficient_memory` if such updates of all members would not fit. A
task's reservation grows with the inputs' mean rank. `memory.high` is a limit. See also
[nodes that share a machine](nodes-share-machine-memory.md).

**Cost.** Fewer concurrent tasks above rank 32. The refusal assumes that every member sends that rank.

**Test.** `test_update_is_refused_if_factors_of_its_rank_would_exceed_the_memory` in `tests/node/test_merge_memory.py`,
and `test_memory_high_counts_as_a_limit` in `tests/test_system.py`.
