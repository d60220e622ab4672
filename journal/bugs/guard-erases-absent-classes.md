# The guard published a plain mean that erased the classes without samples

**Found by** an independent test. No release has this bug.

**Symptom.** A catalog of three classes gained three, and two rounds trained only those. In the second, the old classes fell from 97% to 3%.

**Cause.** The probes lie around the measured classes' centre. Once the base has learned those classes, it recognises few probes, and the others got the weight 0.
The estimated error then showed the fit's lower recall of the measured classes, but not the plain mean's loss of the others, so the guard chose the plain mean.

**Fix.** The plain mean's loss on a learned class with an unrecognised probe is unknown, and counts as ½: the tolerance grows by half of those classes' share of the weight.
The old classes keep 100% on both reported seeds. On seeds 100 to 115 of the test's federation, which served no tuning, the guard refused no classifier.

**Cost.** The tolerance grows by up to 50 points where the base recognises few probes. The 54 rounds of `python -m experiments.objective.score_collapses 310`
have the same accuracies and verdicts with and without the fix. It adds no matrix product, and was not timed.

**What remains.** The fit itself can lose old classes in this federation, and the guard does not notice: in 6 of those 16 seeds, at least one old class ended below 35%.

**Test.** `tests/merge/classifier/test_unrecognized_probes.py`.
