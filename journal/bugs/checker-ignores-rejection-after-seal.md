# The history checker took a rejection after the seal for an early seal

**Found by** the random history test with seed 53, in three rounds.

**Symptom.** "Version 4 has 6 inputs; expected at least 7", long before the deadline.

**Cause.** The checker, not the cluster. The nodes' logs show that each round sealed with all seven inputs. The operator then
rejected one, two or three, which left a quorum, so the round was sealed again without them, as documented.

**Fix.** A member may be missing if the operator rejected its upload after all inputs of that version had been created,
and after the last status that showed the round open. An independent review found the first condition alone too weak.
The quorum is still required. The same saved histories were checked again.

A second review found that a repeated request, answered with 200 after the seal, excused a rejection that had committed before it.
A request that follows a successful one for the same member and round now counts only if that member uploaded in between.

**Test.** `tests/history/test_quorum_check.py`.
