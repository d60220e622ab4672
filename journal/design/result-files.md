# Results in files

**Problem.** A node was admitted only with eight times the model's size, so a model of 1 B parameters needed 33 GB per node. The coordinator held the
whole result in memory, and each worker its candidates.

| Option | Verdict |
| --- | --- |
| The coordinator hashes ranges that it reads from the workers, and keeps nothing | Reasoned. It bounds only the coordinator: a worker that runs a forward pass fetches every layer's candidate, and the last live worker has all results. A worker's failure during the storing, or a repeated publication, would also repeat the merge. |
| Spill results above a byte budget | Reasoned. Views and concurrent runs share arrays, so it needs accounting per buffer, and it slows merges that fit. |
| A run that may not fit writes every large result to a file | Chosen. |

Each node decides once per run, from the estimate and its own memory. A merge that fitted before writes nothing. Otherwise each array of 1 MiB or more
moves to an unlinked file as soon as it is computed or fetched, and a memory map replaces it. The coordinator's copy of the model is such a set of
maps, so hashing, storing, sharing tensors and replaying have no second code path. A node fetches four results at a time, and a task's thread waits for
its write, which bounds the unwritten bytes.

**Integrity.** The model's digest is computed from the files, so a disk that changed one would publish a wrong model with a matching digest. Each file
has checksums of the array in memory. They are compared after a task has read it, before it is sent, and after the model is hashed and stored. A
worker with a mismatch leaves the job, and a coordinator with one repeats the merge. A media error is a SIGBUS, and so an ordinary failover.

## Measurements

`python -m benchmarks.round --nodes 2 --threads 1 --members 3 --width 1024 --importance diagonal --check manifest`, at a load of about 50 on 32 cores.
For the files, the nodes were told that they had 1.2 GB and 2 GB; no limit was enforced. The first two rows alternated, and gave one digest.

| Model | Results | A node's peak anonymous memory, MB | Seal to publication, s |
| --- | --- | --- | --- |
| `--layers 96`, 0.4 GB | In memory | 1,579, 1,533, 1,625 | 6.4, 7.4, 6.6 |
| The same | In files | 1,210, 1,195, 1,234 | 7.3, 7.1, 6.9 |
| `--layers 240`, 1.0 GB | In files | 1,916, 1,836 | 17.1, 16.8 |

**A wrong guess.** The first estimate had only the results in transit, and the peak still grew with the model. A timeline of the last run showed 720 to
850 MB throughout the merge, and the rest while the model was stored. Up to 32 chunks are in transit then, beside the replica buffers and the chunk
cache. The estimate now has twice the model for those, up to 2 GB; that limit comes from their settings and was not measured.

**Open.** No round of 1 B parameters has run; only its admission at 16 GB is tested. A forward pass holds twice the backbone, which is then the largest
task. A large classifier is [sharded](classifier-shards.md).
