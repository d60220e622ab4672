# A published `weight_norm` head did not have the manifest's objective

**Found by** an independent test.

**Symptom.** `fedmerge objective` failed with `objective_mismatch` for a bfloat16 model with such a head.

**Cause.** The guard scored the rows, which were then split into a direction and a rounded magnitude.

**Fix.** Algorithm 5 scores each proposal as a reader decodes it. A block of a sharded classifier is scored unrounded only if it equals the base's, whose bits are then published.

**Cost.** One more pass over the rows of each proposal, for these heads only.

**Test.** `test_a_published_weight_norm_head_has_the_recorded_objective` and `test_an_unfitted_weight_norm_head_has_the_recorded_objective`.
