# Erasing a replaced member left a round fewer members than its quorum

**Found by.** An independent test of the coordinator's fixes.

**Symptom.** A member uploaded, and was then replaced and erased. The round could never seal, and refused the new member.

**Cause.** The removal counted the accepted upload toward the quorum, and its later rejection checked nothing.

**Fix.** Any rejection that leaves an open round fewer members than its quorum admits the added members.

**Cost.** A replacement can join a round late. A rejection never lowers the quorum; without a replacement, the status
asks the operator to lower it or cancel the round.

**Test.** `test_replacement_joins_the_open_round_when_its_predecessor_is_erased` in `tests/api/test_rounds.py`.
