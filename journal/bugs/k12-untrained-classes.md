# Classes without samples vanished

**Found by.** An earlier trial.

**Symptom.** Products without training images for one round fell from 99% to 18%, and the version was approved.

**Cause.** Algorithm 2 knew a class only from the updates that described it.

**Fix.** Already fixed: algorithm 3 [transports](../design/discriminant.md) such a class from the base's rows. In the original case, those
products now keep 99.2%.

**Test.** `test_classes_without_samples_keep_their_accuracy_while_the_features_move` in `tests/merge/classifier/test_accuracy.py`.
