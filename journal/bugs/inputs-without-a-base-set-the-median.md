# Late inputs without a base got the others rejected

**Found by** the history test, which failed once under load with `outlier_random`, before a release had the bug.

**Symptom.** In a federation without an initial model, three members missed round 1 and sent their updates in round 2.
Both updates that were trained from version 1 were rejected.

**Cause.** An input without a base had the base scale 1. As the majority, such inputs made it look typical to keep the
base, so an input that had decayed most of it was compared with no peer at all.

**Fix.** An input without a base gets the median base scale of the others. The first fix left it out of the median. An
independent test showed that this accepted random weights beside a single honest input with a base.

**Measurement.** With the history test's updates and up to three late inputs, 4 of 280 merges rejected an input before
the fix, and 0 of 1,400 after it.

**Cost.** Random weights are not recognised if no other input of the round has a base.
`test_random_weights_are_rejected_beside_only_late_inputs_without_a_base` is marked `xfail`.

**Open.** Of exactly two inputs with a base, one that decayed it, moved far and reports no gain is still rejected beside a late
input. The first fix accepted it, together with random weights. `test_weight_decay_is_accepted_beside_one_input_with_a_base_and_a_late_one` is marked `xfail`.

**Test.** `test_late_inputs_without_a_base_do_not_make_weight_decay_a_fault` and
`test_random_weights_are_rejected_beside_one_input_with_a_base_and_late_ones`.

**Later.** [Algorithm 4](../design/screening-evidence.md) fixes the remaining case, and its tests pass.
