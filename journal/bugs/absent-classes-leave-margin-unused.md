# Well-separated classes of an absent member lost up to 78 points

**Found by** seed 60020 of `tests.scenario`, on algorithm 5. The classes that it adds no longer erased old ones, as they had with algorithm 4: none lost over 6 points in those rounds.
But the exclusive class of a member that missed rounds 2 and 3 fell from 92% to 52% and 14%, while most others had 100%. The run had no violation, because its checks average over the classes.

**Cause.** A backbone that is trained without a class moves its features toward the other classes. The merge kept that class's share of the simulated samples at the base's, which is 0 for
well-separated classes. So the whole margin went to the classes that did not need it.

**Fix.** In the new version of a cosine or ArcFace head, classes without samples gain half of the shift at which they would take 1% of the simulated samples, times the step. A quarter gained less on seeds 0 to 3.
Two of 16 classes miss three rounds; seeds 200 to 205, before / after:

| Head | The absent classes, from a base of 99 or 100 | The others |
| --- | --- | --- |
| Linear, which no longer uses the margin | 94.5 / 99.1 | 99.7 / 98.7 |
| Cosine | 77.8 / 97.5 | 99.8 / 99.7 |
| ArcFace | 69.9 / 95.3 | 99.9 / 99.8 |

In five rounds of seed 60020 on a cluster, that exclusive class now had 92%, 80% and 72%.

With and without this change and those of [new classes](new-class-takes-unrelated-samples.md) and [cosine rows](cosine-rows-trade-accuracy.md), seed 200 of `benchmarks.heads exchanges` gives the same four versions
with a linear, a cosine and an ArcFace head. `catalog-small` has the same accuracies on that seed, 91.4 in exchange 4.

**Cost.** In a long absence, those classes take about 1% of the others' samples: 0.9% and 1.3% after 20 rounds. Nothing changes with a frozen backbone, with under 2.5% of the classes absent, or if they take that share already.

A round with an input of unfamiliar images uses no margin. That input's means had made an absent class take the samples of a class that only it described
(`tests/merge/test_outliers.py::test_unfamiliar_images_teach_only_new_classes_if_the_base_recognises_the_others`). That class's margin still falls from 14.7 to 1.7 logits,
because the base recognises the unfamiliar mean by chance.

**Linear heads are excluded.** An independent test found that their shifts accumulate, because each round adds half of the remaining margin. With 4 of 20 classes absent and no bias,
the trained classes fell to a mean of 84% in round 17, and one to 7%. With a bias, they lost 3 to 4 points. Without the margin, that round has a mean of 100% and a minimum of 95%.

**Open.** A linear head has the original bug: one absent class of seed 201 falls to 17% in three rounds. In other heads, the margin only delays the loss.
After 12 rounds without 4 of 20 classes, an ArcFace head keeps 37% of their samples, against 6% without the margin (one seed).

**Tests.** `test_full_steps_of_a_trained_backbone_keep_well_separated_absent_classes` and the two after it in `tests/torch/test_partial_rounds.py`.
