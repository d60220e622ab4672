# One reordered member changed how all members were matched

**Found by.** The property test on trained members.

**Symptom.** Permuting one update exactly changed over 5% of the predictions in 21 of 292 rounds. The property test reports more,
because it creates the permuted update again, with other samples and without omitted tensors.

**Cause.** Three decisions depended on the stored order.

- In the base's order, the certificate pinned an input by its Euclidean distance from the base. Reordered, it was matched by
  importance to the mean of other inputs, which has another optimum.
- One reordered input among three or four started the realignment of all.
- A late input was matched to the newest inputs, although rebasing subtracts its own base unit by unit.

**Fix.** With a base, each input is first matched to its own base by Euclidean distance. That is final unless one input has many
ambiguous matches, a count that no unit order changes. It leaves 11 of the 292 rounds, at the same mean accuracy.

**Second fix.** In the other rounds the inputs were matched to each other, and six more decisions read the stored order.

| Decision | Now based on |
| --- | --- |
| The sequence of inputs of equal size | The digest of the tensors without hidden units |
| Which inputs the later stages may move | Their ambiguous units, not the separation test |
| Which inputs the base replaces in a reference | The distance after the match to the own base |
| Whether sweeps run | The number of ambiguous inputs, not of moved units |
| Whether an input trained the first layer, so that its factors describe the data | The layer's values in any order |
| Whether the reference inputs are used | A prediction of no change in the feature map's unit order |

On seed 5, the aligned candidate's terms are now equal in both orders in all four rounds.

**What no merge can fix.** In two of those rounds the stored order scores better than the matched one, by 5% and by 1%, so the guard keeps it.
A version must score no worse than the unaligned merge of what was uploaded. A model that is the same for every stored order would
have to score no worse than the unaligned merge of *each* order, which is the global optimum of the matching, and NP-hard. A canonical order
before the guard would give up the promise on the uploaded bytes.

**Third fix.** A frozen tensor pinned its units only while it was identical in all inputs. On seed 70040, one member reordered a frozen layer, and
the version had 28% instead of 55%. A tensor now also counts as frozen if every input holds the anchor's values in any order, which a checksum
of the bits rules out for a trained one. The sorted values of each slice then identify its unit, and the assignment only breaks ties.

That made the two backbones of seed 70040 equal, but the loss stayed. It came from the test of the reference inputs: a member with unchanged features
had no score in the base's order, because "no change" was exact, and the score -4 · 10⁸ in another order, because of float32 rounding. That turned the
median negative. An error within rounding now counts as exact.

**Failed attempts.** Matching the inputs to each other only if most of them moved many units left 4 rounds. But an unrelated model
was then fitted to the base so well that the outlier stage missed it. Matching only the ambiguous inputs to the others left 10, and
also weakened that stage.

**Cost.** A round with an ambiguous input has one more matching pass. Other rounds build no reference.

**Test.** `test_inputs_that_are_matched_to_each_other_get_the_same_matches_in_any_order`,
`test_one_reordered_input_far_from_the_base_changes_no_match` and `test_a_late_input_is_matched_to_its_own_base` in
`tests/merge/test_alignment.py`.
