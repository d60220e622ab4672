# Design review

The packages were written in parallel, against interfaces. This review followed one upload from the SDK to a
published version and read `src` for logic written twice, misplaced modules, dead code and vague names. It did
not read the matrix, assignment and averaging kernels. Tests and benchmarks were only searched, for repeated
function names and unused definitions.

A detector of repeated lines reported 32 pairs, nearly all import lists, constructors and tables. It found none of
the duplicates below, which do the same job in different words. Reading found those.

## Defects

| Defect | Cause | Fix |
| --- | --- | --- |
| A valid Kronecker update exceeded the size limit for one-request uploads | The size limit had its own formula, written before `base_gradient` existed. For a 20,000 x 1 layer at rank 128, it allowed 19 MB of a 21 MB file. | The limit is a sum over the update schema. `tests/api/test_uploads.py` sends that file. |
| A later release could not tell which format it opened | Neither the data directory nor the metadata store had a version. | A marker in each; see below. |
| The declared Typer bound was too low | `fedmerge demo` has `Literal` options, which Typer's release notes date to 0.19. The bound was 0.16. | The bound is 0.19. |
| 65 of 146 error codes were in no manual page | Each page listed its own area's codes. | `docs/reference/errors.md`, and a test that extracts the codes from the source. |

## Logic written more than once

| Logic | Copies | Now in |
| --- | --- | --- |
| Write, sync, rename | 3 | `formats/files.py` |
| Cancel tasks and wait for them | 7 | `concurrency.py` |
| Node records by name | 5 | `Membership.get_nodes_by_name` |
| Fill in the rank of an expected shape | 6 | `ExpectedTensor.resolve_shape` |
| Raise the open file limit; count the cores | 4; 2 | `system.py` |
| Read a TOML document; canonical JSON | 2; 2 | `formats/schema.py` |
| Validate a model's entries and values | 2 | `formats/values.py` |
| An update file's metadata | 2 | `formats/update.py` |
| Refuse another `algorithm_version` in a replay | 2 | `Manifest.check_replayable` |
| The importance kinds, as a `Literal` and as an enum | 2 | `ImportanceKind` |

## Structure

- `node/monitoring` imported its task loop from `node/coordinator`, which starts the monitoring. The loop is now in
  `concurrency.py`, below both.
- `BatchingStore` implements the metadata interface and knows nothing of rounds, so it moved to `metadata`.
- Removed as unused: `Task.result_bytes` (computed in six places, read by no executor), `MergeJob.job_id`,
  `Membership.wait_for_change`, `PeerClient.request_json`, two `to_array` methods and the dependency on Hypothesis.
  Two methods of the storage service that only tests called moved into those tests. `yarl` is now declared.
- `secure_upload` is `confirm_replicas`, and `RosterKeeper` is `RosterUpdater`. Several private methods gained a noun.
- No module is near 500 lines; the longest has about 400.

## Similar code that stays

| Code | Why one function would be worse |
| --- | --- |
| Hedging in the etcd gateway, the chunk reader and the chunk writer | The first cycles over voters and tracks whether a request was sent, the second wants one answer, and the third needs two distinct hosts. A shared loop would be mostly callbacks. |
| The dependents maps of the two executors | Three lines each. The cluster's counts are rebuilt when a worker is lost, and the local ones never. |
| Error encoding for members and for peers | The public form is a documented body and a status. The internal one restores the exception's class. |
| Storage's periodic loop and `repeat_step` | One waits before its first step and the other after it, and they log and pause differently after a failure. |
| The kernel cache's rename | It needs no sync, because a checksum rejects a damaged file. |
| The two `Federation` test fixtures | One drives the SDK, and the other sends raw requests to a chosen node. Their setup overlaps by about ten lines. |
| `invalid_argument` and `invalid_arguments` | They should be one code, but codes are stable. |

## Stored data

The marker is in the metadata store and in each data directory, because a backup restores them separately. One
version per record would add a field to every value, and would still not cover the chunk layout.

The test must open real data on other ports and without stored keys.

| Option for etcd | Result |
| --- | --- |
| Store the output of `cluster backup` | Not built. It would test the restore, and not etcd's own directory. |
| Store three voters | Not built. They find each other by the stored peer URLs, so the test would need those ports. |
| Store two nodes, of which one is a voter | Chosen. The voter elects itself on any port, and the test then updates its peer URL and the node records. |

Each archive has a diagonal federation with an initial model and a Kronecker one without: two merges, a rollback,
an evaluation and one accepted upload in the open round. They take 51 kB on SQLite and 95 kB on etcd 3.4. With four
federations they took 60 kB and 114 kB. The test issues new certificates and tokens, replays every version locally
and on the cluster, completes the open round, and checks that the stored upload still gets its original receipt.

The model is a multilayer perceptron, so the archives do not cover BatchNorm or convolutions. The archive for etcd
has been opened only with 3.4.

## A mistake

A rename in `metadata/etcd.py` merged without a conflict with a concurrent commit that called the old name, and
the etcd backend was broken for one minute. mypy found it. Run the checks after a rebase, not only before it.
