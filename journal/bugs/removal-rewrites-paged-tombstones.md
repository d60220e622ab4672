# Retention wrote tombstones again that the first history page had just taken

**Found by** a failure of `test_old_records_leave_the_store_and_an_old_disk_keeps_no_expired_file` on an overloaded machine. Its store had the page at
revision 415, the deletion of the tombstones at 416, and four of them again at 417 to 420.

**Symptom.** Those tombstones stayed in the metadata until the next page. No data was lost.

**Cause.** One publication starts both the removal of a version and the first page. The removal asked once, before its loop, whether the federation has pages.

**Fix.** It asks after it has found an object without an entry. A page's record is committed before its entries leave.

**Test.** `test_removal_writes_no_tombstone_again_that_a_concurrent_page_has_taken`.
