# The training of a class that was added again was discarded

**Found by** an independent test.

**Symptom.** With an averaged head without a bias, all members trained a restored class. The version scored 2% on it, and their plain mean 100%.

**Cause.** Every input's row was replaced by the base's wherever the base had the class retired.

**Fix.** In algorithm 5, an input of such a head keeps its row for a class that is active in the round. With a bias, the old row is restored as documented.

**Test.** `test_training_of_a_class_that_was_added_again_counts_without_a_bias`.
