# An etcd member whose node record an earlier release replaced is never removed (open)

**Found by** a review of the fix that added `voter_not_removed`.

**Symptom.** etcd keeps a dead voter, and `cluster nodes --wait` succeeds.

**Cause.** In both earlier releases, `add-node` overwrites a retired node's record, and a member is removed only while a retired record has its URL.

**Option considered.** Removing every member without a record is unsafe, because a new or empty store lacks the records of running voters.
Adding the name with `--voter` and declaring it lost does remove the member.

**Test.** `test_member_whose_record_an_earlier_release_replaced_is_removed`, which is marked `xfail`.

**Later.** `cluster nodes --wait` now waits for such a member, and the nodes remove it after the voter timeout if it does not vote.
