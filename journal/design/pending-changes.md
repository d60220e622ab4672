# Changes that await the whole test suite

`experiments/pending/` has patches against the source of c81affc that passed only the tests of their own area. Apply one with `git am --3way`, run `.ci/run`, and delete it.

| Patch | Gain, on a loaded machine | Tested with |
| --- | --- | --- |
| `classifier-memory.patch` | A merge with 200,000 classes needs 6.5 GB instead of 7.4, with the same digests | 149 merge tests |
| `member-head-memory.patch` | A member with a head of 200,000 classes needs 4.2 times its model instead of 7.1. It also updates the manual's memory table. | 227 tests; none with a cluster or JAX |
| `heartbeats-and-result-files.patch` | 200 waiting members send no probes instead of 240 a second; a node with a 0.4 GB model peaks at 1.2 GB instead of 1.6; the graph of 1,000 members takes 1.7 CPU s instead of 2.9 | 217 client, API, node and merge tests; no fault histories |
