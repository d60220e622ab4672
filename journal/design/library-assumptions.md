# What the code assumes about its libraries

A model that had not written the code read it against etcd 3.4.23, aiohttp 3.14.5, uvloop 0.24.0,
urllib3 2.8.1, safetensors 0.8.0, Numba 0.68.1, torch 2.13.0 and SQLite, and against the eight promises.
Times are from one 32-core machine at a load average of 50 to 70, with three voters on loopback.

## Mismatches that were fixed

| Assumption | What happens | Fix | Test |
| --- | --- | --- | --- |
| Numba recompiles a kernel when its code changes | It hashes only the defining file. After a callee in another file changed, the caller still returned 22 instead of 30. After an upgrade, nodes would have computed different bits. | `merge/kernels/cache.py` names each file by a digest of all kernel sources, the signature and the CPU. Any kernel edit now recompiles all kernels. | `test_kernel_cache.py` |
| Its cache survives a power loss, a read-only install and concurrent writers | Files are not synced, and an empty one raised `EOFError`. With no writable directory the import raised `RuntimeError`. By its source, two processes can give two signatures the same data file; this was not reproduced. | A damaged file is a miss, no directory means no cache, and there is no shared index. | The same |
| `min_mod_revision` makes a listing incremental | etcd reads every value of the range first. With one year of object records for 60 members (12,480 of 4 KB), a refresh with no change took 66 to 109 ms, and each node makes one a second. | Writes also overwrite one of 256 shard markers, and nodes list only changed shards: 5 to 13 ms. | `test_catalog.py` |
| The quota stops all writes alike | With the `NOSPACE` alarm raised, nested transactions, which all our commits are, still succeed. A plain put fails, and the admission barrier was one: a restarted voter never returned. | The barrier is a deletion, which is a Raft entry too. | `test_etcd_quota.py` |
| Any etcd on PATH will do | 3.3 has no learners. 3.5.0 to 3.5.2 can lose writes in a crash (etcd issue 13766). 3.6 renames `--experimental-peer-skip-client-san-verification` (pull request 19362). | Only tested series are accepted. | `test_etcd_version.py` |
| aiohttp is silent about a client that disconnects | 40 aborted replica writes logged 39 tracebacks. A malformed request logs one too, and so does uvloop for a TLS write to a closed socket. | The peer middleware handles the disconnection; a log filter drops the other two. | `test_logs.py`; uvloop's case was seen in one log and not reproduced |
| aiohttp 3.12 suffices | `web.RequestKey` is new in 3.14. | The lower bound. The other lower bounds are untested. | |
| A rename makes a saved update safe | Without `fsync`, a power loss can keep the rename and drop the bytes. | `write_tensor_file` syncs. | None |
| A model's tensors are plain | `fully_shard` raised torch's internal errors. The older FSDP wrapper passed with one rank; with more, its `state_dict` is a collective call. | Both are refused with instructions. | `test_member_inputs.py` |

## One bad member must not stall or spoil a round

Each tensor of one of three updates was scaled in turn to 3e38, 1e19, 1e9, 1e-30 and 0, in float32 and, within
its range, float16, for both importance kinds.

- Only weights near 3e38 overflowed the merge. Screening rejects those, except among two inputs or an exploded
  majority. The executor then treated the error as a worker failure, and the round stayed sealed. Now the error
  keeps its code, and the coordinator rejects the input with the largest norm if that is above 10 times the
  smallest. Leave-one-out merges would identify the cause exactly, but cost one merge per member.
- Class means of 1e19 passed screening and gave a classifier with values of 1e16. They are now screened.
- **Open:** an `input_mean` of 3e38 at the classifier gave published values of 1e7; 1e19 had no such effect. It
  is not screened, because the honest mean of standardised inputs is near 0, where a ratio means nothing.
- **Open:** of two inputs, one that is exploded but does not overflow is not rejected.

## Checked and left as it is

| Subject | Finding |
| --- | --- |
| Descriptors stay in etcd until `prune` | Replay needs them. One takes 8 KB for 24 Kronecker layers and 33 KB for 100. With a 4 KB object record, 60 members add 150 to 460 MB a year without pruning. Since commits pass the quota, the disk is the limit. A later etcd may count nested transactions, and would then refuse commits at 8 GiB. |
| Pending uploads stay until their round ends | A member has at most three. A timeout would break the promise that a slow upload resumes. |
| The weekly limit across restarts | Its times are in the federation record, and the restart test now checks it. A starting node ignores the old lease's time. A coordinator whose clock is wrong by more than the supported skew can open a round early, or record a future time that delays later rounds. |
| gRPC's default of 4 MB per message | A listing and a transaction of 24 MB both returned through the gateway. |
| Paging and compaction | Pages are read at one revision, and a compacted one restarts the listing. |
| Python 3.13's strict certificate checks | A handshake with `VERIFY_X509_STRICT` succeeds. |
| SQLite | `synchronous = FULL` and `BEGIN IMMEDIATE` on every writer; no reader stays open to block a checkpoint. |
| urllib3 | Its retries and redirects are off, so it never resends a consumed body. |
| safetensors | It validates offsets and lengths before the file is mapped. The header limit applies first. |

## Not settled

- etcd 3.6 and 3.7 were not run, and are refused: neither Debian nor conda-forge has a build.
- The stale read of etcd issue 20418 was not reproduced. `request-limits.md` has the design that avoids it.
- The listing of members' evaluations has the same full scan as the object records had, on smaller values.

## Resetting the floating-point environment

A test once failed with "SVD did not converge" on an identity matrix, right after a merge in the same thread. My first guess
was MMX code in the new int16 kernels, but their disassembly has none. Reading the x87 tag word after every line found
`llvm.reset.fpenv`, which loads an environment whose eight registers are all occupied. The next x87 load overflows and gives
NaN. No kernel computes with x87, but the caller's LAPACK and `longdouble` do. Inline assembly for `fninit` aborts in Numba, and
so does `emms` on its generic target, so on x86 the reset now loads only MXCSR.
