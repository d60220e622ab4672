# With diagonal importance, restoring retired classes lowers the accuracy of the other classes

**Found by** an independent test of the SDK's fixes. **Open.**

**Symptom.** Four members hold the same 12 classes. Two classes are retired for round 3, and added again for round 4. The other ten have 93% in version 3, 91 to 93% in the inputs of round 4, 70.9 to 75.6% in version 4, and 92% in version 5 (four runs, three seeds). Version 4 is approved. Without the catalog change it has 92.8%. Kronecker importance did not show the loss.

**Cause.** From reading the code: `RoundTrainer._load_rows` loads a restored class with its retired row, whose bias is 16 below the active mean. Members train their features and other rows to compensate for that bias. The merge then resets the bias to the mean (`_RestoringReader` in merge/retirement.py), and keeps the compensation.

**Tried.** Resetting the two biases to the active mean before training. Version 4 then had 88.5% instead of 70.9%, in one run. The change was not adopted, because it was not validated.

**Test.** `test_restoring_retired_classes_keeps_the_accuracy_of_other_classes` in tests/torch/test_restored_classes.py. The case with two retired classes loses 20 to 23 points (three seeds), and is marked `xfail`. The case without a catalog change loses under 1 point.

**Algorithm 4.** These heads and diagonal importance now get a [fitted classifier](../design/classifier-heads.md), and the
tests that were marked `xfail` pass.
