# `member remove` failed after about 1,020 removals

**Found by** an independent test.

**Symptom.** A removal that lowered the round's quorum got `transaction_too_large`, and the token stayed valid.

**Cause.** To count the uploads of former members, the transaction read and guarded one record for each name that was ever removed.

**Fix.** It lists the round's participations, and guards `last-acceptance` and the federation, as a seal does.

**Test.** `test_member_is_removed_after_more_removals_than_a_transaction_can_read`.
