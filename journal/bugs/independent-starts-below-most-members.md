# Version 1 from independent starts was below most members

**Found by** an independent test.

**Symptom.** Eight members trained a five-layer CNN from their own seeds. Version 1 had 20 to 22%, and beat two of them.

**Cause.** Matched units of unrelated networks compute different features, so the average of eight backbones lost them. The synthetic
reference inputs also excited other units than the members' images, so the regressions mapped the class means badly.

**Fix.** Algorithm 5 refines the reference inputs toward the members' layer statistics, and [fits the backbone](../design/independent-starts.md) to the
outputs of three inputs. On that test's three seeds, which served no tuning, version 1 has 43 to 46% and beats all eight.

**Cost.** That one merge takes two to three times the CPU time. A member can infer whether it is among the three largest.

**Still open** for narrow networks whose members hold most classes, for large backbones, and without a `backbone` in the spec.

**Tests.** tests/merge/independent_starts/test_fit.py, above all `test_first_version_beats_three_quarters_of_the_members`.
