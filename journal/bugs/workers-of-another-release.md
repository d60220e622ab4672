# A coordinator sent tasks to workers with another task graph

**Found by.** An independent test of rolling upgrades.

**Symptom.** Workers of e9feae8 raised `KeyError` for `speculative/` tasks, and left the merge.

**Cause.** A message names a task by its key, and each node builds the graph with its own release.

**Fix.** The channel's path has the version of the task graph, so nodes with different graphs exchange no task or
result, in either direction. In a rolling upgrade of three nodes from e9feae8, every round published and replayed, with
no `KeyError`.

**Cost.** During an upgrade, a merge uses only the nodes of its coordinator's release.

**Test.** `tests/node/test_task_graph_version.py`.
