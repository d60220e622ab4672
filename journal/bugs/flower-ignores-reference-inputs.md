# `MergeStrategy` ignored the reference inputs of a large backbone

**Found by** an independent test.

**Symptom.** Two different files gave the same model.

**Cause.** The members of a large backbone measure their own features on the file, but the strategy never sent it.

**Fix.** Each train message holds it.

**Cost.** The file's size in each message.

**Test.** `test_members_of_a_large_backbone_measure_the_reference_inputs`.
