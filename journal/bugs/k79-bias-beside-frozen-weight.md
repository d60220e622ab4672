# A bias beside a frozen weight ignored the importance

**Found by.** An independent test of the merge.

**Symptom.** J was 12.9 where the weighted mean has 3.3, and a class's bias moved by 0.2 where its holders had moved it by 0.6.

**Cause.** The layer's vectors took their plain means, and a reduced update dropped the factors with the weight. With a base, algorithm 3
also gave every input its damping in the classifier rows that it lacks.

**Fix.** The bias is solved exactly. A BatchNorm after a frozen weight is not folded, so γ and β follow their Fisher. An update keeps
a layer's factors unless it omits all its parameters. A row is always averaged over its holders; the mean step still has no mask.

In the two original cases, fewer than three members change each bias, so algorithm 3 adds [secret noise](../design/cross-version-privacy.md)
to those inputs, and the exact values that the cases expect would reveal a member's change. I reran copies in which at least three
members change each element, with algorithm 3's dampings and a limit of 1.001 instead of 1.1 times the minimum.

A later check changed only the number of contributors, and kept the cases' own formulas and limits. With four contributors per element, J is 3.40
against a limit of 3.60, and with three holders every bias moves by 0.600. Release e9feae8 fails both copies, with 10.89 and 0.3. The originals
still fail, with a J of 24.0 and moves of 0.59 to 0.80. That is the known [conflict between the objective and privacy](noise-after-restore.md).

**Cost.** Training only biases now estimates and uploads those layers' factors.

**Test.** `tests/merge/averaging/test_objective_minimum.py`.
