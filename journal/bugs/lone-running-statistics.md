# One member's running statistics were published

**Found by** an independent test.

**Symptom.** Five members trained a head on a frozen backbone, and one left its BatchNorm in training mode. Every other member
recovered all of that member's change of `running_mean`, and from it its class frequencies.

**Cause.** The rule for buffers counted the inputs without a strong discount, also those that had not changed the value.
The mean step had the same mistake: it needed four inputs, but not four changes of a row.

**Fix.** In algorithm 5, `merge/rare_buffers.py` counts the changes of each element of a buffer or running statistic, of any dtype. With
fewer than three, every input reads as the base there. The value of a late input's own base is no change. A row of the mean step needs four changes.
If the whole backbone is then the base's, the inputs' feature maps do not move the classes.

**Cost.** Statistics or flags that only two members change stay the base's. A row that three members train gets no momentum and no drift correction.

**Tests.** `tests/merge/test_rare_buffers.py`, and `test_row_of_the_mean_step_needs_four_changes` in `tests/merge/test_rare_changes.py`.
