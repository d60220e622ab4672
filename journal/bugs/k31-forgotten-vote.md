# K31: a voter can forget its vote

**Found by.** A reading of the admission rule.

**Symptom.** One of five voters returns from a disk copy that precedes its last vote, and can vote again in that term.
No attempt has shown a loss from it.

**Cause.** Admission compares logs, and a vote is not a log entry.

**Fix.** None. A voter cannot tell an old copy from its current disk, so a fix acts at every restart. Three were analysed,
and none was built:

| Change | Why not |
| --- | --- |
| Append a state record with the barrier's term T and a vote, as `write_commit_index` does for its field | It would satisfy the test, but a vote in T + 1 stays forgotten. A votes for B in T + 1 and returns from the copy, while C, D and E commit the barrier in T. Then C votes for B, and A and E vote for D: two leaders. Recording T + 1 moves the case to T + 2, and causes an election at each restart. |
| Record the highest term that any voter reports | It needs every report, so no voter could restart while another is down. That is what five voters are for. Earlier releases report no current term. |
| Rejoin with a new member id | Each restart then changes the membership twice and copies the whole store, with one voter fewer meanwhile. |

**Test.** `test_voter_that_forgot_its_vote_cannot_vote_in_the_current_term` in tests/cluster/test_voter_changes.py, an
expected failure.

**Later.** [lost-votes.md](../design/lost-votes.md) has the fix for the case that remained here.
