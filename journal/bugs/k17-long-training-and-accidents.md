# K17: long training was rejected, and accidents were published

**Found by** earlier trials with real members.

**Symptom.** Algorithm 2 rejected a member with ten times the epochs, and published updates that were all multiplied by 10⁶, or a
majority's normalisation gains by 100. Algorithm 3 had [fixed those](../design/outlier-stage.md), but gains x 50 still passed. And in round 1, the
largest member at five times the rate cost 10 points even at a weight factor of 2⁻¹⁶.

**Cause.** The test against the base used the norm of the whole model, in which gains can be a small part. Alignment runs before
the weight factors are known, and matched the other inputs to the first one, however far that had moved.

**Fix.** Gains and biases are compared with the change of the matrices. In the alignment's references, the base replaces an input
that is more than twice the median distance from it. Matching every input to the base also removed that loss, but missed a permutation
where training had outgrown a small base.

**Cost.** None measured.

**Tests.** In `tests/merge/test_outliers.py`: `test_exploded_normalisation_gains_are_rejected_without_an_honest_majority`,
`test_a_discounted_first_input_does_not_change_the_alignment_of_the_others` and
`test_a_round_in_which_every_input_exploded_is_refused`. `tests/torch/test_training_lengths.py` has ten times the epochs.
`tests/properties/test_honest_federations.py` covers two further reports that algorithm 3 had already fixed: shifted labels in round 2,
and a round's only update scaled by 10¹⁷.
