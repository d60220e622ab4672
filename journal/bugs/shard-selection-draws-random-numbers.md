# Personalisation on several ranks changed their random state

**Found by.** An independent test of [personalisation on shards](personalization-on-one-shard.md).

**Symptom.** With a `SubsetRandomSampler` per rank, `load_version(personalize=True)` advanced torch's generator.

**Cause.** `select_shard` iterated the sampler outside `isolate_model`.

**Fix.** It does so inside.

**Test.** `test_personalization_fits_the_classes_of_every_rank` in tests/torch/test_member_ranks.py.
