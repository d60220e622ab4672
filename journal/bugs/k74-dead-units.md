# Dead units were amplified

**Found by.** An independent test of the merge.

**Symptom.** After Adam with weight decay, a version scored 35% where its members had 50%. With a pretrained base, weights reached 3e9.

**Cause.** Five steps treated only an exact 0 as a dead unit, or not even that.

- The predicted running variance divided by each input's squared row norm.
- Unfolding divided the solver's row, and the shift of a frozen β, by γ.
- The activation scale divided the scatter of the members' biases by the row's deviation.
- The extrapolation continued a row's decay through 0.
- A late input got a multiple of the base's variance, although its rebased row was alive and the base's was dead.

**Fix.** The variance uses a ratio of sums. One test, `find_degenerate_rows`, compares a row with the inputs' own rows, so it needs
no absolute threshold; docs/internals/merge-method.md lists its uses. Such a row is replaced and not clipped: a row clipped to a multiple of
the inputs' would grow by that multiple in every round.

**Cost.** A few passes over the merged matrix. Algorithms 1 and 2 keep the bug, so that their versions replay.

**Test.** `tests/merge/averaging/test_degenerate_units.py` and `test_late_inputs.py`.
