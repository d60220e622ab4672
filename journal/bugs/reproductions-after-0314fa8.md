# The reproductions of earlier bugs, and the changed tests

216 scripts reproduce the bugs of b3f9f77, e9feae8 and 0314fa8 through public interfaces.

| Commit | Scripts | Pass | No longer fit | Fault of the product | Other |
| --- | --- | --- | --- | --- | --- |
| e04062f | 169 of the cluster | 150 | 17 | 2 | |
| 11aef016 | 215, without Flower's | 193 | 20 | 1 | One was killed by SIGKILL, for an unknown reason, and passed when it was repeated. |
| 5ecd0612 | 216 | 196 | 19 | 0 | `catalog_slows_forward_passes` measured a CPU ratio of 2.7 against a limit of 2. Seven other measurements gave 0.9 to 1.4. |

The check of e04062f, which the last two sections describe, was made without writing any of the code between 0314fa8 and that commit.

## Faults of the product

`catalog_file_memory` ended in a `MemoryError` on 11aef016. The limit of a class file had grown to 128 MiB, and the parser held all its lines.
It now stops at the line at which no column can fit a catalog.

`force_quorum_after_crash_diverges` and `stale_slot_reports_false_commit` force a quorum while the other nodes are down, and then
upload over plain HTTP. They got `repeated_merge`, although the late logs had shown that no version was lost.

| Option | Assessment |
| --- | --- |
| Never refuse after a recovery | Members that send a lost update again, unchanged, would reveal an absent one. |
| The node compares an unchecked update with the member's earlier one | It brings back the server's fit, and a lost merge has no inputs to compare. |
| **The logs that end the suspension also mark the skipped numbers as unused** | Chosen. Both scripts pass. |

After a rollback the header stays necessary: only the member can add noise without breaking promise 5.

## Scripts that no longer fit

*Adapted* means that a copy with only this change passes.

| Script | Why it fails | Test of the same trigger |
| --- | --- | --- |
| `stale_voter_list_loses_receipt` | An operator's request without an id gets 428. Adapted. | `test_logs_from_before_a_growth_wait_for_the_added_voter`, `tests/cluster/test_admission_histories.py` |
| `no_coordinator_silent_after_restart` | The same. With an id, the only full node answers `commit_log_unavailable`. Adapted on e04062f only. | `test_lease_of_a_live_node_that_is_not_eligible_is_no_coordinator` |
| `backup_before_upgrade_has_no_hold` | The new SDK prunes on nodes of b3f9f77. Adapted to that release's command. | `test_backup_of_storage_format_1_fails_only_after_a_deletion` |
| `replaced_nodes_hide_lost_input` | An upload's three holders are most of the five voters. Adapted to two replicas. | `test_object_stays_lost_when_new_nodes_reuse_the_names_of_its_holders` |
| `repair_after_complete` | A deletion waits for `confirm-erased`. Adapted, with two attempts instead of five. | `test_no_write_outlives_the_deletion_of_its_object` |
| `second_restore_reuses_version_numbers` | The logs keep version 151, so the restore skips nothing. | `test_restore_skips_logged_version_numbers_that_are_ahead_of_the_clock` |
| `lost_response_discards_credentials` | It drops the response that has the request id, so nothing commits. Adapted. | `test_repeated_call_after_a_lost_response_returns_valid_credentials` |
| `graceful_restarts_drop_carried_updates` | Only its carried update is missing; no restart counted as a crash. | `test_rolling_restart_delays_no_merge_and_fails_no_replay` |
| `partial_partition_coordinator` | The same; the round published after 17 s. | `test_coordinator_that_is_cut_off_from_an_old_base_resigns` |
| `prune_then_withdrawal` | The same. | `test_round_publishes_after_a_rollback_to_a_version_whose_inputs_are_deleted` |
| `carried_update_rejected_by_norm` | The same. Adapted to an update that arrives four rounds late; it is included, with a weight factor of 1/8. | `test_a_late_input_may_have_the_large_features_of_its_own_base`, `test_a_late_input_is_compared_with_its_own_base` |
| `objective_is_not_the_published_models` | It computes algorithm 3's J, on which the model scored 1.79 times the minimum on e04062f. [J now includes the extrapolation](../design/auditable-objective.md). A copy [for algorithm 5](../design/objective-on-uploads.md#two-earlier-reproductions) still fails, at 1.48 times the minimum. | `test_every_reported_objective_is_that_of_the_manual` |
| `frozen_weight_bias_objective` | Each bias element has one contributor and keeps the base's value. J reads the inputs that way, and is 0; on the uploaded values it is 18.9 against 3.3. A copy [with three contributors](../design/objective-on-uploads.md#two-earlier-reproductions) passes. | `test_row_that_one_member_changed_keeps_the_base_and_affects_nothing` |
| `gloo_group_uses_loopback` | It lacks `sharding=`. Adapted. | `test_ranks_on_several_machines_do_not_wait_on_loopback_addresses` |
| `ddp_iterable_uses_rank0_shards` | The same. Adapted. | `test_update_counts_each_sample_of_two_ranks_once` |
| `withdrawn_round_differencing` | It reads 8-bit changes as weights, and expects the classifier in the mean step. Adapted. | `test_no_combination_of_downloads_reveals_more_than_a_merge_of_three` |
| `trainer_soft_labels_shrink_loss` | It reads a page of the manual that has moved. Adapted. | `test_trainer_gets_the_mean_loss_with_gradient_accumulation` |

`backup_hold_replaced_by_same_path` and `recreated_federation_after_restore` fail too. They assume that a restore ignores the
commit logs. `tests/recovery/test_copied_disks.py` runs both triggers with and without the logs. `restore_with_running_non_voter`
assumes the same. It failed on 11aef016, and a copy fails if the latest model happens to survive on its fourth node. The logs then keep that
version and the open round on all nodes, and an alert names the version's lost inputs. `test_non_voter_serves_only_the_recovered_metadata` covers it.

Two scripts pass without reaching their trigger: `node_url_prevents_start` gets 428 (adapted), and `lost_version_not_identified` destroys two of
three replicas. `test_malformed_node_url_is_refused` and `test_lost_files_are_named_and_taken_back_from_copies` cover them.

## Tests that were deleted or loosened

| Change | Verdict |
| --- | --- |
| The limit for dropped large packets went from 3 s to 60 s | Restored. It counts steps of the event loop, so that load does not matter. |
| `test_disclosure.py` was deleted with the server's fit | Its properties hold for the members' rule too, and are back in `tests/client/test_blinding.py`, with the `xfail` for partly repeated rows. Two are weaker by design: without an absence the noise is not the least, and a tensor of 4 elements can get noise by chance. |
| The scenario no longer checked that only a repeated merge has noise | Restored, for the members' noise. |
| `test_restored_algorithm_version` no longer checked the noise | Restored: after an incomplete restore a node refuses an unchecked upload, and algorithm 3 adds its noise. |
| The forgotten vote's `xfail` was deleted | `tests/cluster/test_lost_votes.py` is stricter. |
| Two intact voters of three start without the third; empty voters with different lists create a cluster | Both now assert the opposite, and the step that ends the wait: a demotion, or a restore. The first is a limit in the manual. |
| A retired node's signature is refused | It now asserts the opposite, because an operator could otherwise void evidence. It is a limit in the manual. |
| Five `xfail` tests of earlier releases' records and SDKs | They went with that code, or became upgrade steps. |
| About 60 tests of `revocations.json` | `tests/recovery` covers their triggers on the commit log. One is open: without any log, version numbers can recur after more than one version per second. |
| The scenario restores from the logs instead of from a backup with old disks | Only `tests/recovery` still loses confirmed data, without random operator actions. |
| The remaining changes | Renames, removed `xfail` marks, tighter limits, or the stated behaviour of algorithm 4. |

The tests that were replaced between that commit and 047b9a3 were read too. Four `xfail` tests became limits in the manual, and three of them
now assert the limit: SQLite's write lock, the rate of false withdrawals, and a bfloat16 correction's rounding. The test of input orders tried only 12
of 720 orders; it tries all again. The others are as strict as before.

## New attempts to break the code

| Attempt | Result |
| --- | --- |
| Random kills, pauses, and old or empty disks, with a voter timeout of 2 s: six nodes in three zones for 7 minutes, and four nodes for 4.5 | 15 voters were replaced. All 431 confirmed writes survived. Each run had one etcd cluster id, one leader per term, and one vote per member and term. The last round of each was unpublished at the end; in the second run it waited for its backoff after three killed attempts. |
| A recorded history of three nodes under ten faults: 138 receipts, 24 versions and 1,868 SDK calls | [One failed replay](replay-of-a-reused-name.md). Its checker also expects carried updates, and five reports per verdict, as in e9feae8. |
| J of the published model, of the base, of an input and of three means, in 91 rounds of random federations | The manifest always had the published model's J, and no other model scored lower. |
| Copying an archive, and then configuring the copy | Objects that were offloaded in between were lost. `configure` now refuses such a copy. |
| Five of the new tests of slow links and voter replacement, on one core | They passed. A sixth, with five nodes, timed out while its cluster started. |

Not fixed:

- A coordinator doubles its lease's timeout for each lease that it lost in two minutes. One that had been paused several times was killed,
  and no node coordinated for 23 s; the doubling is the probable cause.
- By reading: a false `is_complete` after the loss of a lone survivor, and refusals that precede the commit logs. Both were later
  [reproduced and fixed](../design/commit-log.md#what-failed).
