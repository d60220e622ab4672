# An unused generator made copies count as shards

**Found by** an independent test of the fixes for several ranks.

**Symptom.** Only rank 0 had a validation loader with a generator. `sample_count` doubled, and a rare class got no noise.

**Cause.** [Seeds followed the order of discovery](generators-share-one-seed.md), so the augmentation had another seed on each rank.

**Fix.** The generators that the first batch advances are numbered first, and then the loader's other ones.

**Cost.** Each rank reads one more batch. A generator that only workers or later batches use still depends on the order of discovery.

**Test.** `test_copies_count_once_if_one_rank_references_an_unused_generator` in tests/torch/test_member_shards.py.
`test_copies_count_once_if_workers_use_one_of_several_generators` (xfail) shows the open part.
