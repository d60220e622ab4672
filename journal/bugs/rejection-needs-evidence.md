# Three kinds of honest update were rejected

**Found by** independent tests of the outlier stage, and seed 5116 of `tests/properties`.

**Symptom.** A member with inverted images was rejected as `outlier_labels`, a diagonal update that moved 20 times as far as
`outlier_distance`, and two of three members whose own classifiers lost 20 points as diverged. The last left a version of 17%.

**Cause.** Each rule rejected for the absence of an honest explanation. They did so because no discount bounded three things: a class
that only the discounted input holds, its catalog row, and a round in which every input is discounted, since shares are normalised.

**Fix.** A rejection needs positive evidence, and those three are bounded.

| Input | Rejected only if | Otherwise |
| --- | --- | --- |
| A label conflict | Most class means match *another* class of the peers | The factor 2⁻³⁰, and no class statistics |
| A far change | The model fails | The discount, whose square root also scales its catalog rows |
| A majority that loses accuracy | It keeps under 0.4 of the base's accuracy | One common discount, which becomes the merge's step |

**Measurements.** On about 50 seeds of `tests/properties`, the earlier rule rejected 90 updates with inverted or shuffled input features
and 87 with shifted or permuted labels. The median ratio of the squared distances to the nearest and the second nearest class was at
least 0.44 for the former, and below the limit of ¼ for three quarters of the latter. With `benchmarks.accidents` on seed 106, among three
inputs of four tasks, a label order that is now only discounted cost at most 0.3 points, and 30 times the rate at most 0.6.

Seeds 7000 to 7119, which no rule was chosen on, gave no rejection in 2,143 updates.

**A further bug.** With diagonal importance and a catalog, a member at 25 times the rate had the factor 2⁻¹³ or less, but its three exclusive rows
were published whole: 10% and 20% on two seeds, against 68% and 69% without it. Both now equal the merge without it.

**Failed attempts.**

- The ordinary discount for a label conflict kept the exclusive classes, and cost up to 16 points.
- The conflict after relabelling each class by its nearest one does not separate the two kinds: both reach 0.
- Without a step, three damaging inputs at ten times the rate cost 58 points. With a discount for each, one input dominated the class
  statistics, and they cost 14.6. One common discount costs 7.4, where the same three members without the mistake cost 7.2.

**Cost.** A faulty update that is no longer rejected counts toward the quorum, and its member corrects it in the next round. Above 512 classes only a
sample of them is compared, so a label order is then usually discounted instead of rejected. A discounted diagonal update teaches its
exclusive classes less: at 7.5 times the rate, one seed lost 6 points and another gained 12.

**Open.** The update with inverted images is accepted, but has almost no weight. A member with wrong labels whose true classes nobody else
holds gives the same statistics, and keeping its classes is the first failed attempt. [Keeping only its exclusive classes](label-conflict-loses-exclusive-classes.md) failed too.

**A fourth kind.** In 3,996 rounds on seeds 90000 to 90999, five rounds had a rejection. In three (seeds 90478 and 90824), coupled weight decay left 0.26 to 0.38
of the base and a poor model, which counted as random weights although the test of the base relation found the base. That rejection now needs a base that the test
does not find. In the other two, and on seeds 70095 and 81006, training had diverged: the weights moved 2.2 to 83 base norms, and the member's accuracy on its own
samples fell from over 70% to between 0 and 30%. Those rejections stay. All have inputs of the scale 0.05, so the fitted classifier had a norm of 100 to 3,600.
That caused the divergence, and [shorter rows](../design/plain-mean-bound.md) ended it on these seeds. On seed 91283, one member still diverges.

On seed 91659, the only member that trained the first adapter had 31 times the median activations after it, and was rejected as exploded. That limit now grows with the
input's largest layer, which has a limit of its own.

**Tests.** The five from `test_an_update_without_a_gain_that_moved_twenty_times_as_far_is_only_discounted` on in `tests/merge/test_outliers.py`, and those on inverted inputs and on seed 5116 in `tests/properties`. The case
of `test_a_faulty_input_is_rejected_with_its_reason` that rejected a far change without a gain became a bound on its part in the model.
`tests/end_to_end/test_input_reports.py` now causes its rejections with exploded values, and checks the step on a cluster.
