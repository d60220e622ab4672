# An update stayed refused after its copy had ceased to count

**Found by.** An independent test.

**Symptom.** The seal rejected the owner's upload as the copy. After the operator had rejected the other, the owner's upload was refused in every round.

**Cause.** The refusal followed from the old rejection's code alone.

**Fix.** An upload is refused only if a version has its digest. Otherwise the next seal decides again.

**Cost.** A copy that is sent again in the same round is transferred before it is rejected.

**Test.** `tests/api/test_small_quorum.py::test_rejected_copy_can_be_sent_again_once_the_other_is_rejected`.
