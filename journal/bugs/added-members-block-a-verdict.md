# Members that had not joined a round blocked a withdrawal

**Found by** an independent test of the core cluster.

**Symptom.** All four members of a round reported a fall from 0.9 to 0.1. The operator had just added four members, who
had not started. The version stayed `unreviewed`, and the next one was merged from it.

**Cause.** N was the federation's members less those that the last round had missed. A new member is in neither round's list
of missing members, so it counted.

**Fix.** N comes from the inputs of the last merge's manifest: those of current members, not of a predecessor with the same name.

**Cost.** One more read of the metadata for each review.

**Test.** `test_members_that_were_in_no_merged_round_do_not_raise_the_required_count` and the test after it.
