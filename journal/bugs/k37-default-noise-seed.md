# K37: the default noise of `create_update` could be averaged away

**Found by.** The project's records.

**Symptom.** Without `noise_seed`, the mean of a rare class got independent noise in every round.

**Cause.** The default seed was a hash of the features, which change.

**Fix.** If `base_model` is a path in the client's state directory, as in the documented loop, the seed is a secret file
of that directory. The result of `read_model` keeps its path, and gets the same seed, as does any dictionary of its memory-mapped arrays.
A seed per operating-system user was rejected, because members on one machine would add equal noise.
So was a hash of the class's images, with which the operator could confirm a guess.

**Open.** Any other `base_model`, and `ClassStatistics` itself, identify no member and need `noise_seed`.
Flower has [its own seed](flower-noise-seed.md).

**Test.** tests/torch/test_noise_seed.py, and tests/known_issues/test_privacy.py, whose case with copied arrays is expected to fail.
