# Recorded samples filled a small disk

**Found by.** An independent test of the clients and connectors.

**Symptom.** Training on a stream filled the state directory's disk, and each `finish_round` then failed to save the update.

**Cause.** The disk limit covered the samples of each class, but not the 2,048 uniform ones. It also allowed one sample of any
number of classes, and each rank took the share of all ranks when it read its loader again.

**Fix.** Both kinds share the limit; each gets half if both need more. Recording stops once one sample per class takes half of
the free disk. Ranks keep their share until rank 0 collects the samples.

**Cost.** On a small disk, the importance is estimated from fewer samples, with a warning.

**Test.** The tests with `disk` in their names, in tests/torch/test_member_streams.py.
