# Rounding left a sparse change visible

**Found by** a reading of the code.

**Symptom.** In a classifier without class statistics, one member changed one element in each row of its own classes. A fit recovered all of it; the bound is 16/17.

**Cause.** Rounding to multiples of the row's root mean square keeps every 0, and only scales elements of one magnitude.

**Fix.** In algorithm 5, a row whose rounding stays above the bound is rounded again with a subtractive dither. The error is then 1/12 of the squared norm for any row.
A public dither would be one more regressor of the fit, so its seed is a hash of the change. The merge stays a function of its inputs, and an exact repetition
gets the same dither, so no average removes it.

**Cost.** Those rows get the error that all other rounded rows had. The other rows keep their bits.

**Limits.** A threshold still finds the few large elements, as it does behind the dense change of a third input.

**Test.** `test_sparse_change_of_a_class_of_one_member_is_hidden_as_by_a_third_input` in `tests/known_issues/test_privacy.py`.
