# A round that stalled in the choice of its noise had no `delay_reason`

**Found by.** An independent test of the fix for [stalled transfers](stalled-transfers-keep-the-lease.md).

**Symptom.** After a rollback, with large packets dropped between the nodes, a round stayed sealed for 189 s without a
`delay_reason` or the alert `merge_failing`.

**Cause.** The coordinator stored the stall under the merge request's digest, but the status reads the activity of the seal id.

**Fix.** The stall is stored under the seal id until the request is written or the seal is void. The digest remains the key of the
resignation, so a node can still resign once for the noise and once for the merge.

**Cost.** If the transfers resume, the reason remains until the noise is chosen.

**Test.** `test_stall_in_a_round_after_a_rollback_is_the_delay_reason` in `tests/node/test_stalled_transfers.py`. Nodes no longer choose noise, so it now covers the merge's own transfers.
