# K83: added members stopped all reviews

**Found by.** An independent test of the version statuses of e9feae8.

**Symptom.** After a federation of four gained members, no version was approved or withdrawn again, even at a fall from
90% to 10%.

**Cause.** The new members raised the required report count, but had no score of the reference, so their reports never
counted and the reference never advanced.

**Fix.** A member that reports without a score of the reference is left out of the count. That alone fails once fewer
than three earlier members remain, so `review_version` also downloads the reference if the member has no score of it and
a version since then is undecided.

**Cost.** One more download for a member that joins while a review is overdue.

**Test.** `test_members_without_a_score_of_the_reference_do_not_raise_the_required_count` and
`test_new_members_download_a_reference_that_precedes_their_first_version` in tests/api/test_version_status.py.
