# K31, open: a voter can forget its vote

**Found by.** A reading of the admission rule.

**Symptom.** One of five voters returns from a disk copy that precedes its last vote, and can vote again in that term.
No attempt has shown a loss from it.

**Cause.** Admission compares logs, and a vote is not a log entry.

**Fix.** None was tried. It would have to write into etcd's log at ordinary restarts.

**Test.** `test_voter_that_forgot_its_vote_cannot_vote_in_the_current_term` in tests/cluster/test_voter_changes.py, an
expected failure.
