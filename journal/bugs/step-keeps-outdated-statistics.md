# The step of a repeated merge kept outdated BatchNorm statistics

**Found by** an independent test of the step, on federations of `tests/properties` with BatchNorm.

**Symptom.** At the `noise_variance` 3, version 1 lost up to 62 points where the noise alone cost none.

**Cause.** A small gain was taken as evidence of a trained base. Members that learn slowly from an initial model report one too. The step
then kept most of the initial running statistics, which fit no weights.

**Fix.** That step also requires the activations of most inputs to be within a factor of 2.5 of the base's, in every BatchNorm.
Of about 150 early rounds with a step, 11 had lost over 10 points. In 7 of those the statistics differed that much, and the full step costs
them 0 to 11 points instead of 11 to 62. The rule was chosen on these rounds.

**Failed attempt.** Applying the step to the weights but not to the statistics cost up to 58 points.

**Open.** In three second rounds, the statistics differed less, and the step cost 18 to 49 points where the noise alone cost at most 4. Algorithm 4 [measures the class means](../design/privacy-without-server-noise.md#the-cost-of-the-noise), and passes the test on one of them.

**Test.** `test_a_repeated_merge_replaces_outdated_running_statistics`.
