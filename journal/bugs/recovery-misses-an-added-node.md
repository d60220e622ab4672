# A recovery does not ask a node that it has never heard of (partly fixed)

**Found by** an independent test of the operator's tools.

**Symptom.** Voter A was down while node D was added and a token rotated. The other voters then lost their disks and their
revocation records. After `force-quorum` on A, the old token worked, although D ran with `--metadata-only`.

**Cause.** `collect_records` asks the nodes that the store or a fetched record names. Nothing on A has D's address.

**Fix.** A recovery stores the tokens that it kept, and the latest membership position that it saw. A node whose record precedes the
recovery, but has a later position, revokes those of these tokens that its record lacks, before it overwrites the record. Tokens from
after the recovery, and all after `--undo-revocations`, stay valid. This also covers a known node that was down during the recovery.

**Cost.** One more copy of the token hashes per recovered federation.

**Open.** The token works until D starts, and D's record is ignored if a second recovery knows of the first. Deletions, withdrawals and
the member list are not repeated, because on a serving cluster that could undo newer commands. D cannot announce itself, because A does
not listen during `force-quorum`. The report's `revocations_known_until` does show A's earlier time.

**Test.** tests/cluster/test_unknown_revocation_records.py. The case in which D stays down is marked `xfail`.
