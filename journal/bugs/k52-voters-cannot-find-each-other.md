# Healthy voters did not find each other

**Found by** independent tests of the operator's procedures.

**Symptom.** No quorum formed after an outage that followed a fourth voter's promotion. A voter with an empty disk waited for
ever once the other voters of its bundle had been replaced, or after `force-quorum` on an added voter.

**Cause.** The stored list gave the quorum's size, and was the only source of addresses.

**Fix.** The quorum's size comes from the logs ([k46-stale-voter-list.md](k46-stale-voter-list.md)). Every node also asks the
voters of its revocation record, and each voter announces its URL to the others.

**Cost.** One small request per second between each ordered pair of voters.

**Tests.** In `tests/cluster/test_voter_changes.py`: `test_four_voters_recover_from_an_outage_with_stored_lists_of_three`,
`test_empty_founders_wait_for_an_added_voter_and_join_its_forced_quorum`.
