# A task's reads as blocks

**Problem.** Each task listed every tensor of every input that it may read. With 1,000 members and 200 tensors, that is 17 million references,
most of them in alignment tasks that a shared start skips. Each node builds the graph twice, once with the GIL of its event loop.

Nearly every list is a product of some inputs and some keys, so it is now stored as those two factors. The graph's views select tasks by key, and the
executor finds a block's chunks once per distinct tensor layout. Short or irregular lists stay tuples, as do those of the released algorithms.

`build_task_graph` and `add_speculative_tasks` for an MLP of 100 layers with a base and Kronecker factors. Three alternating runs, at a load of 30 to 40:

| Members, width | CPU seconds before | After | The process's peak memory before | After |
| --- | --- | --- | --- | --- |
| 1,000, 59 | 7.0, 7.3, 8.5 | 1.7, 1.7, 1.8 | 1,128 MB | 390 MB |
| 60, 768 | 0.76, 0.77, 0.73 | 0.39, 0.43, 0.60 | 241 MB | 205 MB |

## Building the graph once

The node and its job process build the graph at the same time, so the second build costs CPU time, but no latency on a node with two free cores.
The job process could send the node the keys, reads and dependencies instead. For 1,000 members, pickling those took 0.1 s and loading them 0.6 s,
in one call that holds the GIL; the build took 1.9 to 2.4 s in that run. That would save about 1.4 CPU seconds per node, and delay the first task by
0.7 s. Tasks that only select results also need their closures in the node, or each would copy its layer twice. So both builds stay.

The build itself became cheaper. The match tasks of one step now share their keys and groups, and fusion lists no reads in a model without large
tensors. Three alternating runs at a load of 30 to 40, with equal keys, reads, dependencies and costs; the two changes were not measured apart:

| Members, width | CPU seconds before | After |
| --- | --- | --- |
| 1,000, 59 | 2.96, 2.76, 2.87 | 1.64, 1.81, 1.64 |
| 60, 768 | 0.81, 0.88, 0.72 | 0.78, 0.82, 0.80 |

**Open.** The alignment's table of permutations has an entry per input, group and stage. A view that maps reads to other tensors, such as the
catalog's, still expands the blocks of its tasks.
