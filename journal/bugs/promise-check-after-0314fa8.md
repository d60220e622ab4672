# The check of the promises that are new since 0314fa8

A model that wrote none of the product's code made this check. It listed the promises of the design and the manual, read the code behind each new
one, and aimed faults at it. `scripts/check-promises DIRECTORY SEED` repeats the trials, and
[guarantees.md](../../docs/reference/guarantees.md#the-history-test) describes them.

## Runs

The last row is the complete check, after the last fix. All runs shared 32 cores with other jobs, at a load average of 50 to 280.

| Commit | Runs | Result |
| --- | --- | --- |
| 4f666cb4 | `matrix` with 19 faults: 285 rounds, 1,693 receipts, 1,396 quantised updates, 82 model changes and 140,492 events. `changes` with 8 faults, `pages` with 2, `test_zones.py` and `tests/archive/test_history.py`. | No violation. This commit precedes transfers in parts. |
| 5ecd0612 | `changes` with `kill_coordinator`, `flipped_coordinator_results`, `lost_metadata` and `pause_coordinator`; the scripts for lost files and for waits | No violation |
| ceac974b | `changes` with 8 faults, `pages` with 2, `test_outages.py`, `test_proxies.py`, `test_heartbeats.py` and `tests/archive/test_history.py` | No violation |
| ceac974b | All five `matrix` jobs, `changes` with `destroyed_zone`, and the destruction in `test_zones.py` | **No result.** 15 clusters got about 6 cores, and these timed out while they started or waited for their phases. |
| b35b6fb1 | All 15 jobs of the script with seed 7, eight at a time, in about 12 minutes. `matrix` had 300 rounds, 1,733 receipts, 1,465 quantised updates and 116,507 events. | No violation |

## Promises

*Held* means that the named runs had no violation, on the commits above. `matrix` injects each fault into four phases of a round, now with a model whose updates and
versions are 8-bit changes. A *script* ran beside them, and is not in the tests.

| Promise | Aimed faults | Runs | Result |
| --- | --- | --- | --- |
| 1. A receipt is durable, and its update is merged once or rejected with a reason | Power loss, destroyed and old disks, flipped bits, lost metadata | `matrix`, `changes` | Held |
| 2. One model per round, which replays bit for bit | Takeovers in each phase; each version is merged offline from the members' copies | `matrix`, `changes` | Held |
| 3. Versions never go backward | Paused and partitioned nodes, polled continuously | `matrix` | Held |
| 4. No round closes below its quorum | Rejections while the coordinator is paused | `matrix` | Held |
| 5. The objective is never above the unaligned merge's | The downloaded file is scored again | `matrix`, `changes` | Held. Both values are those of quantised candidates. |
| 6. Missing members neither stall a round nor vanish | Rounds must publish while the fault lasts | `matrix` | Held |
| 7. A member reads nothing of another | Probes with other members' ids and with revoked tokens | `matrix` | Held. By reading, a model change holds only published values. |
| 8. The weekly limit | Clock skew, and an upload beyond the limit | `matrix` | Held |
| 9. The loss of a zone loses nothing | A zone with two voters is destroyed; a zone returns late | `test_zones.py` | Held, with a small model and no delay between the zones |
| A receipt pins its base | Retention, offloading, a prune and an erasure after a late change's receipt | `changes` | Held |
| A change repeated after a rollback is blinded | A fault in the repeated round; a lost base of the earlier change | `changes`, script | **Stall 2**, fixed |
| A download through the model change gives the model | Node faults; all replicas of the change lost, and `repair --from-file` | `matrix`, `changes`, script | **Stall 1**, fixed |
| A merge uses the reference inputs of its seal | The file is stored again and replaced during the merge | `changes` | Held. No features are stored; a replay recomputes them. |
| A changed result file never changes a model | A flipped bit in every file of a worker, or of the coordinator | `matrix`, `changes` | Held |
| A waiting member leaves a failed node | A paused or killed node, and a paused etcd member, behind both proxies in both modes | Script | Held. The last of six members saw the version up to 0.1 s late, and 4 to 22 s after a pause. |
| An upload continues after an outage | Link resets, a power loss and lost metadata between chunks; node faults between parts | `test_outages.py` | Held |
| A burst of uploads completes | Parts, with full upload buffers | Script | **Stall 3**, fixed |
| The commit logs restore every confirmed change | All etcd data and one log deleted, in each phase | `matrix`, `changes`, `pages` | Held |
| The archive restores versions and their replays | All disks destroyed, also during an outage of the archive | `changes`, `tests/archive/test_history.py` | Held |
| History pages change no answer | A pause or lost metadata around a page's commit, after a late report | `pages` | Held |
| An erasure completes, and leaves no chunk | It races a page; a zone is absent | `pages`, `test_zones.py` | Held. The merge retains no classes outside the model. |
| An action needs two current admins; a removal holds on every node | A fault between the requests; concurrent requests | `changes` | Held |
| One public address suffices | Killed and paused nodes during transfers | `test_proxies.py` | Held |

This check does not cover accuracy, `Member`, the upgrade, replays of earlier releases, other CPU types, separate machines, `force-quorum`,
monitoring or what published weights reveal. Their own tests and the scenario do.

## Violations

All three were stalls. None lost data or gave a wrong answer.

| | Trigger | Before | After the fix |
| --- | --- | --- | --- |
| 1 | No node has a version's model change, but the model is intact. | Each download waited for ten times `retry_timeout_seconds`, by default 600 s. | 6 s (8cef6045) |
| 2 | After a rollback, the base of a member's replaced update is lost and not cached. | `upload` blocked for the same timeout; the run was stopped after 430 s. | 6 s (f61586a6) |
| 3 | A node refuses one part with `node_overloaded`. The SDK moved its other parts, and each abandoned chunk held 16 MiB for 120 s. | 8 uploads of 100 MB to three nodes with 128 MiB of buffers had not all ended after 300 s. Whole chunks took 45 to 54 s. | 37 to 45 s (00c8fe73) |

The script of stall 3 last ran on 00c8fe73.

## Found by reading, and not reproduced

- A download that fails while it fetches the model's header leaves its `.change` file in the state directory, and nothing evicts it.
- Repeating a blinded upload needs its base. Once retention has removed that, the call gets `version_removed` instead of the original receipt.
- A restore treats a version whose only lost file is a side output as lost, and rolls back.
- A coordinator that is paused while it selects a page can move the tombstones of a later erasure. A node that was down then deletes those chunks
  up to 30 s after the erasure is `complete`.

## False alarms

- With a threshold of 2 KiB for result files, a flipped bit reached other nodes unverified. Results up to 512 KiB pass through the coordinator without a
  check, but never have a file, because the product's threshold is 1 MiB. The instrumented node now lowers both limits.
- One run reported other digests, because the workload was edited before its audit's processes imported it.
