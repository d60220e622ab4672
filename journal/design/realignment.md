# A parallel form of realignment

The prototype realigned one member at a time to the mean of all others, twice, with three refinement passes.
That is 120 sequential stages for 60 members. Realigning all members at once was known to be worse. The form
between them is block Gauss-Seidel: split the members into folds, and match each fold to the other folds.

My first comparison used one run per setting. It showed 49.7% without realignment and 54.3 to 60.3% with it on
the CNN, in no sensible order: the noise was as large as the effect. The table has means and standard errors
over 8 random subsets of 90% of the members, from one training seed. One round from independent starts,
Kronecker importance, balanced accuracy in %. F is a forward pass, R a refinement pass, and I a forward pass on
incoming weights only.

| First alignment | Sweeps x folds | Passes per sweep | MLP, 54 members | CNN, 18 | ResNet, 18 |
| --- | --- | --- | --- | --- | --- |
| F | 0 | | 42.1 ± 0.2 | 56.6 ± 2.2 | 18.1 ± 0.3 |
| IR | 0 | | 41.6 ± 0.3 | 55.8 ± 2.4 | 17.0 ± 0.5 |
| FR | 0 | | 42.1 ± 0.3 | 55.8 ± 2.4 | 17.2 ± 0.4 |
| FR | 2 x 4 | R | 43.6 ± 0.1 | 57.8 ± 1.8 | 17.9 ± 0.4 |
| IR | 2 x 4 | IR | 43.7 ± 0.2 | 58.1 ± 0.9 | 17.9 ± 0.3 |
| **FR** | **2 x 4** | **FR** | 43.9 ± 0.1 | 58.1 ± 0.9 | 18.3 ± 0.5 |
| FR | 2 x 4 | FRR | 43.7 ± 0.2 | 57.4 ± 1.1 | 18.8 ± 0.5 |
| FR | 2 x 8 | FR | 43.9 ± 0.2 | 56.3 ± 0.6 | 18.0 ± 0.8 |
| FR | 4 x 4 | FR | 44.0 ± 0.2 | 58.2 ± 1.7 | 17.5 ± 0.6 |
| FRRR | 2 x one per member | FRRR | 43.8 ± 0.3 | 58.3 ± 1.4 | 19.8 ± 0.4 |

Four folds with the same two passes as the first alignment gain 1.1 to 2.3 points in 8 stages. They match the
sequential form on the MLP and the CNN, and are 1.5 points behind it on the ResNet. In single runs, a small ViT
stayed at 9 to 10% in every setting.

Other findings:

- The forward pass also uses outgoing weights whose other axis is fixed or aligned (F against I). The rule is
  simpler, and lowers the objective relative to the unaligned one from 0.569 to 0.556 on the MLP and from 0.873
  to 0.838 on the ResNet.
- Refinement lowers the objective (0.571 to 0.556; 0.881 to 0.838) but did not raise accuracy, at two thirds of
  the cost. It stays because the forward pass cannot tell apart units that differ only in their outgoing
  weights. Dropping it is the largest saving left from independent starts.
- Realignment from scratch is not a descent method. It raised the objective on the CNN (0.823 to 0.837) while
  accuracy rose, and by 3% on models of pure noise. A test that expected a lower objective was wrong; the test
  now counts the planted units that are recovered.

The skip rule counts members rather than units: one reordered member among 60 from a shared start moves all of
its units, and is no reason to realign the other 59.

## Deferring the refinement: faster, and rejected

A refinement step waits for the forward steps of later groups, so every stage stalls the wavefront, and the skip rule drains it once
more. With forward passes alone, each group runs through all stages at its own pace. I built that, with one refinement sweep at the end
and no skip rule: 4 passes instead of 6.

The table has the accuracy of FR in every stage, and the paired difference of each other schedule, over 12 subsets of 80% of the members
(`experiments/realignment/compare_passes.py`; seed 0 ran on an earlier form of that script). The columns name the passes of the batches
and of each sweep.

| Task, seed | FR, FR, FR | F, F, FR | F, F, F, R | F, F, F |
| --- | --- | --- | --- | --- |
| MLP, 0 | 38.8 | +0.3 ± 0.3 | +0.4 ± 0.3 | +0.3 ± 0.3 |
| MLP, 100 | 41.2 | +0.2 ± 0.3 | +0.3 ± 0.3 | 0.0 ± 0.2 |
| Deep MLP, 0 | 13.4 | +0.3 ± 0.2 | +0.1 ± 0.2 | -0.5 ± 0.2 |
| Deep MLP, 100 | 13.2 | -0.2 ± 0.4 | -0.1 ± 0.3 | -0.6 ± 0.3 |
| ResNet, 0 | 18.0 | -0.3 ± 0.8 | +0.2 ± 0.8 | -1.5 ± 0.7 |
| ResNet, 100 | 16.9 | -0.2 ± 0.5 | -0.2 ± 0.6 | -2.0 ± 0.5 |
| CNN, 0 | 64.4 | -1.2 ± 0.8 | -0.7 ± 0.6 | -3.3 ± 1.1 |
| CNN, 100 | 63.6 | -1.9 ± 1.1 | -4.5 ± 2.5 | -10.1 ± 1.8 |

I adopted F, F, F, R after seed 0, whose mean difference is 0, and was wrong: the CNN loses in all six cells. A likely reason is that its
first layer has only 25 incoming weights per unit. `AlignmentParameters.defer_refinement` is therefore off.

It would not have met the target of 30 s either. In one round of the full-size MLP on 16 machines, matching ended after 35 s and the last
task after 45 s. Matching and references used 1,030 core-seconds, and waited another 800 for their inputs: every task receives its own copy
of an 8 MB reference, and a group's two layers are often on different nodes. The aligned classifier then took 11 s alone. Both can be
improved without changing a bit: keep references in shared memory, and give that last task a whole node.
