# Rescaled activations disabled the step of a repeated merge

**Found by** an independent test of the rule for [outdated statistics](step-keeps-outdated-statistics.md).

**Symptom.** After a restore, three members with a base of 86.6% got a version of about 75%, where the merge without noise has 93.6%. On seed
33042 of `tests/properties`, the noise cost 72 points.

**Cause.** One BatchNorm whose activations differed 2.5 times from the base's marked the base's statistics as outdated, so the merge took the full
noisy step. But training and weight decay rescale the weights before a BatchNorm, and its activations with them, also in a base that fits its statistics.

**Fix.** An input counts as evidence of outdated statistics only if it also measures a base accuracy below 0.2. The restored version now has 94.7%.

**Measurements.** These are BatchNorm rounds with small gains, at the `noise_variance` 3. Of the 384 that the rule was chosen on, it changed 9: one by -4
points, and the others by +1 to +73. Of 322 others it changed one, by +4.

**Failed attempts.** Requiring every BatchNorm to differ still takes the full step on seed 33042. The base accuracy alone, without the
activations, gained 25 to 52 points in three of the 322 rounds, but lost 33 in another.

**Cost.** The one loss of 4 points.

**Open.** In 15 of those 706 rounds, the repeated merge still loses over 10 points, and at worst 73.

**Test.** `test_a_repeated_merge_of_an_accurate_base_keeps_its_step_if_the_activations_shrink`.
