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

**Open.** The rest is mostly the alignment's table of permutations, which has an entry per input, group and stage. A view that maps reads to
other tensors, such as the catalog's, still expands the blocks of its tasks. The graph is still built twice: tasks that only select results run in the
node's process, and their functions are closures, which the job's process cannot send there.
