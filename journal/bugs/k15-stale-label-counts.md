# K15: label and sample counts were wrong

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** They were stale, came from one shard, or ignored a distributed sampler.

**Cause.** Rank 0 counted its own loader once.

**Fix.** All ranks count the labels that they train on ([member-streams.md](../design/member-streams.md)).

**Test.** tests/torch/test_label_counts.py, tests/torch/test_member_ranks.py and tests/torch/test_member_streams.py.
