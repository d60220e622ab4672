# One update under two members' credentials counted twice

**Found by** an independent test.

**Symptom.** A job that served two members sent the same file for both. A round with a quorum of 3 was published from two distinct updates, and the
third member recovered the whole change of the other.

**Cause.** Only the local merge and the simulation compared digests across members.

**Fix.** The coordinator rejects each copy in a sealed round with `duplicate_update`. Refusing it at the upload was rejected: acceptances
would then guard on each other. That member's repetition is refused too; an independent test had it merged in the next round. An update that differs in one bit is still another update.

**Test.** `test_update_under_two_members_credentials_counts_once`.
