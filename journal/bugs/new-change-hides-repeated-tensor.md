# A new change in one tensor hid a repeated change in another

**Found by** an independent review of the [sampling of named rows](noise-ignores-named-rows.md).

**Symptom.** After a rollback, three of four members repeated their change of one matrix, and had a new change in the others.
`noise_variance` was 0, and two versions gave the absent member's change of that matrix exactly.

**Causes.** The coordinator made one fit on all samples, but a member can fit each tensor separately. Of more than six matrices it
sampled only evenly spaced ones. It also counted classes that the base lacks as unchanged.

**Fix.** A tensor gets its own fit, and the largest variance applies, in two cases:

- It has 256 or more samples, and most members repeat their change of it to 1% of its norm.
- It has 1,024 or more, and the joint fit's variance leaves a residual below 0.6 of its limit.

The samples also cover the classifier, and up to six tensors whose digests most members repeat. An added class starts as the base's mean row.

**Cost.** The federations of `tests/properties` trained one round twice with different seeds, and merged the second with all members or
without one. Of 237 such repetitions, on which the thresholds were chosen, none got more noise than from the joint fit. Of 190 further ones, one
got 0.25 instead of 0. With the replaced inputs pruned, none got more. These networks have at most six trained matrices.
The coordinator reads up to 13 tensors' first blocks of each input instead of 6, and the base's classifier if classes were added since.

**Still open.** An unconditional fit of each tensor raised the noise in 71 of the 237 repetitions, up to a variance of 24, and in 14 if limited to
1,024 samples: new seeds give similar changes, and one variance applies to all tensors. So an approximate repetition can exceed the bound in
one tensor, as can any repetition of a small tensor or of only some rows. Sampling every tensor would read all inputs through the coordinator.

**Tests.** `test_new_changes_of_the_other_layers_do_not_hide_a_repeated_one` in `tests/end_to_end/test_differencing.py`. In
`tests/rounds/test_disclosure.py`, `test_new_change_of_one_tensor_does_not_hide_the_repetition_of_another` and the three after it; the last is
marked `xfail`.
