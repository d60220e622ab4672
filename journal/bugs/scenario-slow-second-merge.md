# The scenario checker demanded more of a second merge than its inputs held

**Found by** scenario seed 51041: a detector with adapters on a random backbone.

**Symptom.** `load_version` gave the approved version 2, with 43% on one member's classes. The minimum was 50%.

**Cause.** The check. `merge_round` reproduces the versions from the members' updates. Accuracy in percent:

| Model | All classes | That member's classes |
| --- | --- | --- |
| Version 0 | 4.1 | 6.6 |
| Version 1 | 26.0 | 28.0 |
| The four inputs of version 2 | 35.0 to 53.1 | 29.8 to 59.0 |
| Their unweighted mean | 36.7 | 36.2 |
| Their mean by sample count | 47.4 | 40.4 |
| **Version 2** | 50.7 | 43.0 |
| Version 3 | 72.9 | 77.0 |

Version 2 beats its base and both means, so the merge and the approval were right.

**Fix.** For a second merge only, the minimum falls to the accuracy of the inputs' weighted mean, if that exceeds both 20% and
the base's accuracy. An independent review showed that this alone accepts a gain of one point, with any tuning method. The exception
therefore also requires adapters, a gain of 10 points over the base, and a later merge with 50% on the same classes.
All other minimums are unchanged, and so is the product.

**Cost.** With adapters, a bug that only slows the members' training, but leaves that gain, is detected from the third merge on.

**Test.** tests/scenario/test_model_checks.py.
