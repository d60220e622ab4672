# The only late input was its own typical size

**Found by** an independent test with a history checker.

**Symptom.** In a federation without an initial model, one update of base 0 arrived in round 2 with its weights multiplied by 10 to 300. It kept
its full weight, and moved the model by up to 26 times its norm.

**Cause.** Magnitudes were compared among the inputs of one base, so the only such input was its own median, up to 30 times the round's.
Without a model of that base, no other rule applied.

**Fix.** Parameters and buffers are compared with the trained inputs of every base, and with their own base if it exists.

**Remaining.** Activations keep the allowance. An old base can have features 60 times as large as the new one's, and the server cannot measure
them. In the same test, a late input's factors times 200 got the weight factor 1/32, and hardly moved the model.

**Cost.** None measured.

**Test.** `test_scaled_weights_of_the_only_late_input_are_compared_with_those_of_the_round` in `tests/merge/test_outliers.py`.
