# Timings of 0.4.0 and earlier

[performance.md](../../docs/reference/performance.md) held these figures, which were not measured again on 0.5.0. [round-time-in-zones.md](round-time-in-zones.md) compares the two releases.
The *ViT* is ViT-B/16 with 20,000 classes (405 MB), and the *MLP* has 24 layers of width 2048 (403 MB). No round had a reference pass. The sections after
"A large catalog", and the first figures of `fedmerge merge`, were timed with an algorithm before 4 and whole weights.

## Rounds of 0.4.0

With 30 members on one machine, the uploads took 19 s, the publication 16 s and the slowest download 10 to 11 s. On the lossy link, with an outage of 30 s in every 130,
118 MB uploaded in 75 to 112 s.

Larger cases were measured only with 0.4.0, on 16 nodes of 8 cores in one site. Memory is that of the fullest machine, with etcd and without the page cache.

| One round each, seconds | Uploads | To publication | Downloads | Peak memory, GB |
| --- | --- | --- | --- | --- |
| ViT, `--traffic uneven` | 48 | 16 | 17 | 7.0 |
| MLP, `--start independent`, beside another federation's merge | 65 | 144 | 16 | 9.2 |
| ViT-L (304 M), 45 members, `--named-classes 200000 --own-rows` | 79 | 45 | 37 | 9.3 |
| ViT-g (1.0 B), 12 members | 31 | 61 | 36 | 5.3 |

## One machine: a round against Flower

```sh
python -m venv build/flower && build/flower/bin/pip install -r benchmarks/flower/requirements.txt
python -m benchmarks.flower --systems flower-superlink fedmerge-kronecker
```

This section and the following ones use one machine of 32 AMD EPYC cores. Eight members send the MLP, and each
receives the result. fedmerge has 3 nodes, and its time runs from hashing to the last verified download. Flower runs
its `FedAvg` in memory, without TLS or evaluation, and is timed once all members have connected. The systems alternated.

| System | Whole round, s | Peak memory of one server process, GB |
| --- | --- | --- |
| fedmerge | 23.2, 22.5, 24.5 | 3.8 |
| Flower, SuperLink | 68.9, 67.4, 81.3 | 7.7 |

## One machine: `fedmerge merge`

```sh
TMPDIR=/dev/shm python -m benchmarks.merge --importance kronecker --start shared --profile    # --spec vit.json
```

The tasks of 60 updates take 255 core-seconds for the ViT (253-301 in three runs) and 260 for the MLP (259-316), with AVX2.
One process keeps only 4 to 7 of its 32 threads busy, so they run for 66 and 36 s.

### A large catalog

```sh
python -m benchmarks.merge.large_catalog --classes 200000 --members 20 --threads 1 inputs/
```

The model is one hidden layer of 1,280 units and a [sharded classifier](../../docs/internals/merge-method.md#large-catalogs). Each update holds 15% of the
named classes, and a quarter of the classes are in no update. In one run on a machine with a load of 120 to 150, the tasks took 136 core-seconds. The
one process, which holds all results, peaked at 6.0 GB without mapped files; with four threads, at 7.8 GB.

| Tasks | Count | Seconds in all | Longest, s | Peak of one, MB | Runs on |
| --- | --- | --- | --- | --- | --- |
| Statistics of a sample | 1 | 4.2 | 4.2 | 299 | The node with the class statistics |
| Pooling | 16 | 30 | 2.9 | 391 | The same |
| Fitting the sample | 1 | 3.4 | 3.4 | 574 | The same |
| Trained changes and the plain mean | 32 | 20 | 1.4 | 159 | The node with the classifier's weights |
| Neighbour search | 1 | 7.4 | 7.4 | 337 | A node that fetches the base's classifier |
| Blocks | 16 | 61 | 4.8 | 856 | Any |

## One machine: single operations

```sh
python -m benchmarks.client.features
```

One run of an earlier release, with 3 nodes and 3 members. A cell gives the seconds for a 50 kB model, then for the
full-size one (403 MB; an update has 439 MB). The same run measured the limits: SHA-256 at 1,552 MB/s on one core,
one TLS stream between two Python threads at 920 MB/s, synced writes at 1,882 MB/s, and 0.47 ms for a small file
with fsync.

| Operation | SDK | Command line | curl | Limit at full size |
| --- | --- | --- | --- | --- |
| `--help` | | 0.28 / 0.28 | | 0.01, interpreter start |
| `status` | 0.003 / 0.003 | 0.28 / 0.26 | 0.02 / 0.02 | |
| `inspect` | 0.005 / 0.17 | 0.39 / 0.55 | | 0.28, SHA-256 on one core; it uses four |
| `upload` of a file (curl: one request) | 0.04 / 1.21 | 0.43 / 1.45 | 0.05 / 1.90 | 0.48, TLS |
| `download` (curl: not verified) | 0.02 / 0.93 | 0.30 / 1.08 | 0.03 / 1.07 | 0.44, TLS |
| `verify` | 0.008 / 0.32 | 0.27 / 0.58 | | 0.26, SHA-256 |
| `export` | 0.13 / 4.25 | 0.47 / 3.86 | | 2.31, TLS |
| `federation create`, 1,000 members | 1.32 / 0.73 | 1.69 / 0.99 | | 0.47, one fsync per credentials file |
| `federation create --initial-model` | 0.04 / 1.87 | 0.44 / 2.28 | | 0.44, TLS |

A command spends about 0.27 s on imports, and about 0.1 s more if it reads tensors. The largest gaps at full size,
about 4 times the limit, are the two single-request transfers: the node writes the whole body to a temporary file
before it validates and replicates it.

## One machine: long histories, idle nodes, many tensors and cold starts

```sh
pip install pytest && python -m benchmarks.shapes chain idle tensors compile
python -m benchmarks.shapes tensors --importance kronecker
```

Three nodes with etcd 3.4 and three members on loopback; the demo uses SQLite. Each measurement ran three times, all but
the Kronecker merge beside other benchmarks.

| Measurement | Median (range) |
| --- | --- |
| A new member verifies a model and its chain of 400 versions, of which 398 are rollbacks | 1.1 s (1.0-1.2) |
| Cores in use by an idle cluster, etcd included: one federation | 0.32 (0.30-0.51) |
| The same with ten federations | 0.43 (0.38-0.50) |
| The same while a member of each waits for a version | 0.42 (0.35-0.50) |
| 4,096 tensors, last receipt to publication, diagonal (target for both: 30 s) | 26 s (26-30) |
| The same with Kronecker factors | 25 s (24-28) |
| `fedmerge demo` with an empty kernel cache | 20 s (19-26) |
| `fedmerge demo` again | 13 s (12-13) |

- The 4,096 tensors are 2,048 layers of width 4 from independent starts, so the full alignment runs. Each node has two
  merge threads. The coordinator never changed. Python overhead limits the merge.
- An idle cluster still renews its lease four times a second, exchanges heartbeats and checks etcd's members. etcd uses
  most of that CPU time.
- Compilation uses up to six processes, so a machine with fewer cores gains less.

## One core: matching against float32 GEMM and SciPy

```sh
python -m benchmarks.merge.matching
```

One refinement step of one layer, on a Zen 3 core; medians of three, in milliseconds. The assignment costs at
most 0.0006% more than SciPy's.

| Width | Importance | Independent starts | float32 + SciPy | Shared start | float32 + SciPy |
| --- | --- | --- | --- | --- | --- |
| 256 | Diagonal | 2.9 (3.5x) | 10.2 | 3.8 (1.2x) | 4.3 |
| 256 | Kronecker | 3.6 (4.3x) | 15.6 | 2.1 (3.3x) | 6.8 |
| 2048 | Diagonal | 583 (6.7x) | 3,929 | 571 (1.6x) | 922 |
| 2048 | Kronecker | 331 (13.8x) | 4,572 | 284 (2.8x) | 801 |

From a shared start a merge rarely runs this step, because the separation certificate replaces it
([alignment.md](../../docs/internals/alignment.md)).
