# Keeping the base's rows slowed ordinary rounds, and made wrong placeholders

**Found by** an independent test of algorithm 5, before any release.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With one of four members absent, version 4 had 51% instead of 68%. With classes that nobody stocks in a trained initial model, 52% instead of 78%. | Each round below a coverage of 0.8 took a quarter of its step. | Only one below 0.4 does. The scripts now give 67% and 77%. | `test_round_without_a_quarter_of_the_classes_moves_the_backbone_as_far_as_algorithm_4` |
| Learned classes at the centre of the features became placeholders in their first absence. | Their logits are as constant as those of the classes that algorithm 4 left unlearned. | A constant row stays if its logit at the centre is above that of 90% of the others. | `test_absent_classes_at_the_center_of_the_features_keep_their_rows` |
| A placeholder with a high frozen bias took every prediction. | The row of 0 discarded the compensation of the bias. | Such a class keeps its fitted row. | `test_unlearned_class_with_a_high_frozen_bias_takes_no_predictions` |

The thresholds 0.4, 90% and one logit were chosen once, and not tuned.

**Cost.** The shorter step had protected an absent member's exclusive classes. With 150 samples per class, three absences now cost them 6.6 points on four seeds,
so that case of `test_exclusive_classes_lose_at_most_five_points_on_average_in_three_absences` is an expected failure again, with the same limit. Ordinary rounds had lost 17 points.

**Open.** Absent look-alikes keep their rows, but can still lose their predictions: 28% to 4% in
`test_absent_look_alikes_at_the_center_of_the_features_keep_their_accuracy`. With two learned classes and a round of two new ones, the old ones kept
39 to 100% on five seeds. An initial model's classes that nobody stocks count as absent for ever, so a federation that stocks under 40% of them learns slowly.
