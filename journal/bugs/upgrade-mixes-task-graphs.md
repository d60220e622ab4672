# A rolling upgrade from 5d6e97d3 mixed two task graphs of algorithm 4

**Found by.** An independent test.

**Symptom.** Tasks failed with `TypeError` or `KeyError` in mixed merges, and their workers were dropped. No wrong digest was seen, but values are read by position.

**Cause.** Algorithm 4 shares code with algorithm 5, whose changes altered task keys and results. The number in the channel's path stayed 3.

**Fix.** The number is 4, so nodes of the two releases refuse each other's tasks.

**Cost.** During the upgrade, a merge runs only on the nodes of its coordinator's release.

**Test.** tests/node/test_task_graph_version.py.
