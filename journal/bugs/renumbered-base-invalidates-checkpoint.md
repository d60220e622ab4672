# A restore invalidated the checkpoints of a round that continued

**Found by.** A reading of the code.

**Symptom.** A second restore published a round's base again, as version 207 instead of 102. The round continued, but under another name than its checkpoints had, by which `Member` and the callbacks accept them.

**Cause.** Checkpoints and recorded samples were marked with the base's present number.

**Fix.** A continued round uses the number that it started with, which the member's record already had.

**Cost.** None; the marks keep their format.

**Test.** `tests/torch/test_member_lifecycle.py::test_checkpoint_stays_valid_if_a_restore_renumbers_the_base`.
