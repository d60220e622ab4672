# Personalisation favoured newly retired classes

**Found by.** An independent test of the clients and connectors.

**Symptom.** With 2 of 12 classes retired after the best version, 18% of the other classes' samples were predicted as
retired, against 6% without personalisation.

**Cause.** A retired row kept its published offset from the mean row. In a version from before the retirement, that is
an active row's offset, and it was not scaled down with the others.

**Fix.** A retired row is the mean of the active rows, and its bias is 16 below theirs.

**Test.** `test_class_that_was_retired_after_the_version_is_not_predicted` in tests/torch/test_personalization.py.
