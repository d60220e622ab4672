# A corrupt input was reported as `merge_failed`

**Found by** an independent test of the core cluster.

**Symptom.** With both replicas of an input corrupt, `delay_reason` was `merge_failed` and not `chunk_unavailable`.

**Cause.** A worker reported a failed task without its error code.

**Fix.** The report has the code. The attempt stays recorded, because the merge itself may have killed the holders.

**Test.** `test_input_that_a_task_finds_corrupt_is_the_delay_reason`.
