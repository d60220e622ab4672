# The recorded bugs and weakened tests of 0.4.0

A review collected every bug that the journal and the manual of 0.4.0 recorded (A), and every test that had been weakened or could not fail (WT). There is no A88.
Each row was decided again for 0.5.0, from the code and the tests. [bug-status.md](bug-status.md) has all open bugs.

| State | Meaning |
| --- | --- |
| Fixed | The named test exists, has no `xfail` mark, and passes. |
| Open | The named test is expected to fail. For a weakened test, the bug that it hid is open. |
| Limit | No fix removes it, for the reason given. |
| Missed target | A benchmark measures it, and a better method could meet it. |
| Not verified | No test or measurement decides it. |

A row with two states has two cases. It counts here under the first of these that it has:

| State | Bugs | Tests |
| --- | --- | --- |
| Open | 44 | 12 |
| Missed target | 8 | 0 |
| Not verified | 13 | 7 |
| Limit | 32 | 0 |
| Fixed | 9 | 8 |
| No fault | 1 | 1 |

Four entries that were listed as limits had a possible fix, and became open bugs with new tests: A4, A27, A65 and A91. A34 joined its open bug.
Six cases that only the manual's other pages mentioned became open bugs too: A50, A51 and A53 to A56. No fix was attempted for any of them.

| Id | Subject | State | Test or reason |
| --- | --- | --- | --- |
| A1 | A lost side output makes a restore roll back | Fixed | `tests/recovery/test_lost_files.py::test_lost_side_output_causes_no_rollback` |
| A2 | History pages are lost with their chunks | Fixed; limit | A backup has them: `tests/known_issues/test_lost_data.py::test_backup_of_the_metadata_restores_the_reports_of_old_versions`. Without any replica, backup or archive, no copy remains. |
| A3 | An offloaded file has one copy | Fixed; open | Models: `tests/known_issues/test_lost_data.py::test_offloaded_version_survives_the_damage_of_one_file`. Inputs: `tests/known_issues/test_lost_data.py::test_offloaded_input_survives_the_damage_of_one_file` |
| A4 | The archive has one snapshot file | Fixed; open | `tests/archive/test_segments.py::test_bad_segment_ends_the_metadata_and_only_two_damaged_snapshot_files_are_an_error`. Segments, which were listed as a limit: `tests/known_issues/test_archived_metadata.py::test_archived_changes_survive_the_damage_of_one_segment_file` |
| A5 | The archive's lag is lost with all disks | Limit | A synchronous archive would stop all rounds during its outage. |
| A6 | A recovery that lacks two logs loses changes | Limit | No surviving disk has them. |
| A7 | An outdated log proves a complete recovery | Fixed; open | `tests/recovery/test_diverged_sources.py::test_logs_from_outdated_disk_images_prove_nothing_without_an_archive`. Images of whole machines: `tests/recovery/test_diverged_sources.py::test_logs_from_outdated_images_of_whole_machines_prove_nothing` |
| A8 | Copies of all voters serve their old store | Limit | They have the same bytes as after a power loss. |
| A9 | A copy of unused bundles creates a second cluster | Limit | It has the same bytes as at the first start. |
| A10 | Two replicas are lost with two hosts | Limit | No copy remains. `set-replicas` adds one. |
| A11 | After a demotion to two voters, a lost disk needs `force-quorum` | Limit | One of two voters is no majority. Without the demotion, A74 would last. |
| A12 | Retention, `prune` and erasure end replays | Limit | The operator deleted the data. |
| A13 | A repeated blinded upload needs its removed base | Fixed | `tests/end_to_end/test_retention.py::test_blinded_upload_returns_its_receipt_after_the_removal_of_its_base` |
| A14 | A late update without its base undoes training silently | Fixed | It is discounted with a message: `tests/known_issues/test_lost_data.py::test_late_update_whose_base_is_unreadable_is_rejected_or_undoes_no_round` |
| A15 | `start_round` overwrites a loaded checkpoint | Open | It now warns. `tests/torch/test_member_checkpoints.py::test_model_checkpoint_that_start_round_overwrites_must_be_loaded_again` |
| A16 | A layer that one or two inputs train is discarded | Open | The manifest now says so. `tests/known_issues/test_objective.py::test_row_that_one_member_changed_minimizes_the_objective_of_the_uploaded_inputs` |
| A17 | New classes erase old ones | Fixed; open | `tests/known_issues/test_catalog_changes.py::test_round_of_new_classes_costs_no_old_class_half_of_its_samples`, `tests/torch/test_heads.py::test_head_is_fitted_calibrated_and_personalized_while_the_catalog_changes`. The scenario's seed 60020 is [no longer affected](absent-classes-leave-margin-unused.md), which no test pins. Small catalogs: `tests/known_issues/test_catalog_changes.py::test_new_classes_cost_no_unrelated_class_of_a_small_catalog_half_of_its_samples` |
| A18 | With degenerate features, a version falls below its base | Open | `tests/known_issues/test_small_federations.py::test_version_with_nearly_constant_features_keeps_the_accuracy_of_its_base`. Seeds 94242 and 130315 now lose at most 9 points in a round. |
| A19 | A withheld layer is below the plain mean | Open | `tests/known_issues/test_small_federations.py::test_version_matches_the_plain_mean_if_two_members_train_a_hidden_layer` |
| A20 | The only member with several classes is late | Open | `tests/known_issues/test_small_federations.py::test_version_matches_the_plain_mean_if_the_only_member_with_several_classes_is_late` |
| A21 | Other small federations are below the plain mean | Fixed; not verified | Two of its seeds: `tests/properties/test_plain_mean.py::test_a_member_that_learns_most_by_its_rate_or_its_steps_is_not_suppressed`. The sweep of 1,600 rounds and the late seed 1100 were not repeated; that seed has A20's cause. |
| A22 | A member's unit order changes the predictions | Open | `tests/known_issues/test_small_federations.py::test_unit_order_of_one_member_does_not_change_the_predictions` |
| A23 | Blinding noise costs over 10 points | Open | `tests/known_issues/test_small_federations.py::test_exact_repetitions_after_rollbacks_cost_at_most_ten_points` |
| A24 | A cosine head predicts a retired class | Fixed; open | `tests/known_issues/test_catalog_changes.py::test_frozen_cosine_head_predicts_no_retired_class`. Signed features: `tests/known_issues/test_catalog_changes.py::test_frozen_cosine_head_on_signed_features_predicts_no_retired_class` |
| A25 | An absent member's classes lose over 5 points | Open | `tests/properties/test_absent_members.py::test_exclusive_classes_lose_at_most_five_points_on_average_in_three_absences` |
| A26 | With three inputs, an untrained class loses 8 points | Fixed | On eight seeds it gains 2.6 points with Kronecker importance, and loses 1.0 with diagonal. The limit is now 5 instead of 10 and 12: `tests/torch/test_untrained_classes.py::test_untrained_classes_keep_most_of_their_accuracy_with_three_members` |
| A27 | Evidence calls a cancelled upload lost | Fixed; open | `tests/known_issues/test_lost_data.py::test_evidence_does_not_call_a_cancelled_upload_lost_after_a_restore`. Before the first version, which was listed as a limit: `tests/known_issues/test_archived_metadata.py::test_evidence_does_not_call_a_cancelled_upload_lost_before_the_first_version` |
| A28 | A frozen classifier of over 32,768 classes gets the plain mean | Not verified | It still does. Its accuracy was never measured, and is listed as untested. |
| A29 | Approximate neighbours and calibration in large catalogs | Not verified | The same. |
| A30 | An unrecognised head loses absent classes | Open | `tests/known_issues/test_averaged_heads.py::test_exclusive_classes_under_a_batch_norm_of_the_logits_lose_at_most_five_points_in_an_absence` |
| A31 | Honest members are discounted | Open | `tests/known_issues/test_screening.py::test_only_member_that_learns_with_a_loss_function_keeps_its_weight` |
| A32 | A mistake of most members, or a few swapped labels, passes | Limit | The updates hold no evidence of it. |
| A33 | A round of only late inputs costs accuracy | Open | `tests/known_issues/test_partial_training.py::test_round_of_only_late_inputs_keeps_the_accuracy_of_a_batch_norm_network` |
| A34 | Classes without samples shorten the step | Open | It was also listed as a limit. `tests/known_issues/test_partial_training.py::test_members_that_stock_a_third_of_a_trained_initial_model_get_a_quarter_of_their_change` |
| A35 | Poor calibration with few images | Missed target | `benchmarks.quality` measures it. |
| A36 | The threshold accepts new look-alike products | Missed target | `benchmarks.unknown_threshold` measures it. |
| A37 | Few reports withdraw or approve wrongly | Limit | Every statistical test has an error rate. |
| A38 | Independent starts without a `backbone` | Open | `tests/known_issues/test_independent_starts.py::test_first_version_from_independent_starts_beats_the_median_member` |
| A39 | Small networks are below release 0.1.0 | Missed target; not verified | It was not listed. It needs Fashion-MNIST and that release, and was not measured again. |
| A40 | Personalisation overfits augmented copies | Open | `tests/known_issues/test_ambiguous_inputs.py::test_strongly_augmented_copies_of_held_out_samples_are_not_fitted` |
| A41 | An embedding model, a wrong `sharding` or a repeated stream gives wrong importance or weight | Open; limit | `tests/known_issues/test_ambiguous_inputs.py::test_unnormalized_embedding_model_with_labels_below_its_width_is_refused`. Samples without indices do not show that they repeat. |
| A42 | A refused program has already reported | Fixed; open | `tests/torch/test_input_scale.py::test_inputs_of_another_scale_give_no_report`. If only its training loop shows the mistake: `tests/known_issues/test_ambiguous_inputs.py::test_program_that_is_refused_for_its_normalization_leaves_no_report` |
| A43 | A title becomes a class | Open | `tests/known_issues/test_ambiguous_inputs.py::test_title_without_a_known_word_is_refused`. Arguments and `.json` lists are literal on purpose. |
| A44 | A voter serves a flipped bit of etcd's own fields | Limit | etcd has no checksum of them, so only a comparison finds it. |
| A45 | Version numbers recur after a restore without logs | Fixed; limit | `tests/known_issues/test_outdated_state.py::test_version_numbers_increase_after_two_restores_of_one_backup_without_logs`. If every disk is lost too, nothing has the earlier numbers. |
| A46 | A resumed machine sets an early deadline | Limit | Without a peer, it looks like a restart. |
| A47 | A recovery undercounts the lost rounds | Limit | No surviving record has them, so the operator states their number. |
| A48 | A resumed 16-bit round differs by rounding | Limit | [A form without carried errors](bfloat16-resumption.md) was less accurate in every run. |
| A49 | Inline results have no integrity check | Fixed | They are never read from a file, which a test now holds: `tests/node/test_result_files.py::test_inline_result_is_too_small_for_a_file` |
| A50 | A round mixes two training configurations; a JAX `apply` differs | Open; limit | It was not listed. `tests/known_issues/test_unnoticed_differences.py::test_round_accepts_no_update_that_was_trained_with_another_revision`. No node sees a member's `apply`. |
| A51 | A partial repetition is not blinded | Fixed; open | Columns: `tests/known_issues/test_privacy.py::test_repeated_columns_do_not_reveal_those_of_an_absent_member`. Blocks, which were not listed: `tests/known_issues/test_visible_changes.py::test_repeated_block_of_a_matrix_does_not_reveal_that_of_an_absent_member` |
| A52 | A repetition reveals an absent member's buffers | Fixed; open | `tests/merge/test_rare_buffers.py::test_repeated_merge_does_not_reveal_the_buffer_of_an_absent_member`. Distant running statistics: `tests/known_issues/test_privacy.py::test_repeated_merge_hides_running_means_that_differ_by_a_standard_deviation` |
| A53 | No blinding after a restore that lost several merges, or version 1 | Fixed; open | `tests/known_issues/test_privacy.py::test_second_merge_after_a_restore_that_lost_two_hides_an_absent_member`. Version 1, which was not listed: `tests/known_issues/test_visible_changes.py::test_repeated_first_merge_without_an_initial_model_hides_an_absent_member` |
| A54 | Repetitions without a rollback, with discounts, or with a false header | Open; limit | `tests/known_issues/test_privacy.py::test_changes_that_recur_in_the_next_round_do_not_reveal_an_absent_member`. Discounts, which were not listed: `tests/known_issues/test_visible_changes.py::test_repeated_merge_that_discounts_the_other_inputs_stays_within_the_bound`. Only the member knows whether it blinded. |
| A55 | Blinded repetitions exceed the bound | Open | `tests/known_issues/test_privacy.py::test_merge_of_three_that_is_repeated_with_another_member_stays_within_the_bound`. Many repetitions, which were not listed: `tests/known_issues/test_visible_changes.py::test_eight_blinded_repetitions_stay_within_the_bound` |
| A56 | Rounding and weight decay hide too little | Fixed; open | `tests/known_issues/test_privacy.py::test_sparse_change_of_a_class_of_one_member_is_hidden_as_by_a_third_input`. `tests/known_issues/test_privacy.py::test_weight_decay_of_the_others_does_not_reveal_the_only_change_of_a_vector_element`. Running statistics, which were not listed: `tests/known_issues/test_visible_changes.py::test_running_means_of_the_only_undiscounted_input_are_hidden_as_by_a_third_input` |
| A57 | Members infer counts, stocked classes and class means | Limit | Any weighted mean shows a share, and any classifier its classes. |
| A58 | The noise of rare classes can be averaged away, or is missing | Open; limit | `tests/known_issues/test_privacy.py::test_noise_of_a_rare_class_repeats_with_a_base_outside_the_state_directory`. A stream does not show that it oversamples. |
| A59 | A history page takes a later erasure's tombstones | Fixed | `tests/rounds/test_kept_versions.py::test_page_leaves_the_tombstones_of_an_erasure_during_its_selection` |
| A60 | Copies outlast an erasure | Limit | No node controls removed disks or a disabled archive, and signed manifests cannot change. The others expire. |
| A61 | A retired node's key still works | Limit | A statement has no trusted time, etcd checks a certificate only in the handshake, and an empty machine has no revocation list. |
| A62 | An earlier release's rejection excuses any dropped receipt | Fixed; limit | `tests/known_issues/test_outdated_state.py::test_rejection_without_digests_excuses_no_other_receipt`. Those releases recorded no digest, so two accepted uploads of one round stay ambiguous. |
| A63 | Attachments publish other systems' secrets | Fixed | `tests/end_to_end/test_training_config.py::test_invalid_file_changes_nothing` |
| A64 | One admin can still act alone | Limit | A revocation or a rollback must not wait, and the cluster cannot tell who holds a token. |
| A65 | A backup holds the archive's secrets | Open | It was listed as a limit, but the nodes could encrypt them. `tests/known_issues/test_archived_metadata.py::test_backup_of_the_metadata_does_not_hold_the_key_of_the_archive` |
| A66 | Nodes accept every certificate of the operator's CA | Limit | The CA is the trust root, and can issue any name. |
| A67 | An export is partly unsigned, and not replaced atomically | Fixed; limit | `tests/client/test_file_switch.py::test_kill_before_any_file_operation_leaves_a_complete_export`. The member computes the unsigned files, and an offline store reaches no node. |
| A68 | A coordinator with a slow link is replaced late | Open, without a test | It is a time, which `benchmarks/slow_node.py` measures. It was not measured again. |
| A69 | Uploads to a public address are slow on a lossy link | Open, without a test | It is a time, which `benchmarks.client.lossy_link` measures. |
| A70 | A link that resets within each chunk makes no progress | Open, without a test | It is listed with A69. Downloads resume: `tests/client/test_transfers.py::test_download_finishes_on_a_link_that_drops_within_every_range` |
| A71 | With 1,000 members, every worker fetches all inputs | Fixed; missed target | `tests/node/test_stripes.py::test_task_fetches_only_its_layer`. The publication takes 21 to 24 s instead of 48; the target is 15. |
| A72 | Overloaded nodes lose the lease | Open, without a test | It needs a full-size round. |
| A73 | With an archive, etcd grows without a bound | Open | `tests/known_issues/test_resources.py::test_metadata_has_no_record_for_each_offloaded_input` |
| A74 | With one of three voters down, a restart stops the service | Limit | The starting voter cannot prove that its disk is current. |
| A75 | A round waits for an input on a node that is down | Limit | Promise 1 forbids dropping an input that may exist. |
| A76 | A merge that keeps crashing is retried hourly | Limit; not verified | Each attempt can crash the nodes of all federations. One trial's unpublished round was never explained. |
| A77 | An overloaded coordinator is replaced more slowly | Limit | It was not listed. Only a timeout tells a dead node from an overloaded one. |
| A78 | On SQLite, a paused writer blocks all writes | Limit | Only its holder releases the lock. |
| A79 | The fault matrix times out on starved CPUs | Not verified | [No log shows a stall](intermittent-tests.md), and a trial needs two free cores. |
| A80 | A task channel ended at a load of 170 | Not verified | It was fixed by reading, and never reproduced. |
| A81 | A failed download leaves its `.change` file | Fixed | `tests/known_issues/test_resources.py::test_download_that_fails_at_the_header_leaves_no_change_file` |
| A82 | After a rollback, `curl` and earlier SDKs are refused | Limit | Only the member can blind its change without breaking promise 5. |
| A83 | After a restore, `start_round` resends and waits | No fault | It waits for the version of its update, as in any round: `tests/archive/test_restore.py::test_members_resend_the_updates_of_a_version_that_the_archive_lacked`. See WT4. |
| A84 | After an incomplete recovery or a replaced disk, the operator must confirm | Limit | No node knows the lost revocations, or what happened to a removed disk. |
| A85 | A paused node behind a proxy delays a transfer | Limit | It was not listed. Only a timeout shows a silent connection. `proxy-config` does not write HAProxy's `mode http`. |
| A86 | A million names make nodes miss heartbeats | Open, without a test | It is listed with A72. |
| A87 | A media error under a result file kills the node | Open | `tests/known_issues/test_slow_nodes.py::test_unreadable_page_of_a_result_file_does_not_kill_the_process` |
| A89 | An upgrade from 0.1.0 or 0.2.0 has an outage | Limit; not verified | It was not listed. Those nodes cannot serve beside later ones. The resumed coordinator of 0.1.0 was not examined. |
| A90 | Two reproductions failed once under load | Not verified | Neither recurred, and neither cause is known. |
| A91 | The objective holds the merge's own output | Fixed; open | `tests/known_issues/test_objective.py::test_version_scores_no_worse_on_the_uploaded_weights_than_their_importance_weighted_mean`, `tests/known_issues/test_objective.py::test_objective_of_a_model_does_not_depend_on_the_fitted_classifier`. Withheld rows are A16. Not the minimum: `tests/known_issues/test_objective.py::test_version_with_kronecker_importance_has_a_lower_objective_than_its_perturbations`. The tolerance, which was listed as a limit: `tests/known_issues/test_unnoticed_differences.py::test_classifier_that_loses_five_points_has_a_higher_objective` |
| A92 | Algorithms 1 to 3 cannot score another model | Limit | Released algorithms are frozen. |
| A93 | ARM is untested; algorithm 2 has two signs of zero | Limit; not verified | Its manifests do not record the CPU type. No ARM machine was available. |
| A94 | Images stay below pooled training | Missed target | `benchmarks.quality` measures it. |
| A95 | Members' own models can be better | Missed target | The same. |
| A96 | Round times | Missed target | [round-time-in-zones.md](../design/round-time-in-zones.md), now with the reference pass |
| A97 | Memory with 200,000 classes | Missed target; not verified | [Rounds ran](../design/faults-at-the-limits.md) with a smaller backbone on nodes of 8 GB. The peak of 9.3 GB and the member's memory were not measured again. |
| A98 | Growth over 208 rounds | Open; not verified | With an archive it is A73. The 9 to 13% without one were not measured again. |
| A99 | Promise 9 was not checked on separate machines | Not verified | [Zones 30 ms apart](../design/faults-at-the-limits.md) have since lost power and been cut off at full size. Destroyed disks of a zone, lost metadata and flipped results ran only on one machine. |
| A100 | GPUs and the deployment files never ran | Not verified | The GPU tests [ran once](backbone-depends-on-device.md). The deployment files are listed as untested. |
| A101 | The lists of known issues were false | Fixed | `tests/known_issues/test_lists.py::test_every_cited_test_exists`. Each cited open bug's mark was also checked for this table. |
| A102 | The accuracy tables mix algorithms | Not verified | [accuracy.md](../../docs/reference/accuracy.md) is measured apart from this table. |
| A103 | Earlier reproductions no longer fit | Not verified | They were not run for this table. [Each has a test of its trigger](reproductions-after-0314fa8.md#scripts-that-no-longer-fit). |
| A104 | A restore does not wait for slow voters | Fixed; open | `tests/recovery/test_diverged_sources.py::test_restore_waits_for_a_voter_whose_log_can_have_later_changes`. After two minutes: `tests/recovery/test_diverged_sources.py::test_version_in_the_log_of_a_voter_that_starts_slowly_is_restored` |
| A105 | A moderately diverged majority is merged | Open | `tests/known_issues/test_screening.py::test_majority_that_diverged_moderately_is_rejected` |
| A106 | Random weights with a step count are not rejected | Open | `tests/known_issues/test_screening.py::test_random_weights_with_a_step_count_are_rejected` |
| A107 | A long outage between two chunks repeats one | Limit | It was not listed. A node must close idle connections, and the upload continues: `tests/history/test_outages.py::test_upload_continues_after_an_outage_between_two_chunks` |
| A108 | A restore from the archive counts a round that may not have existed | Limit | The archive cannot prove its end, and promise 8 forbids an undercount. |
| WT1 | The sweep's plain mean omits withheld layers | Open | The sweep still does. The true mean is the oracle of `tests/known_issues/test_small_federations.py::test_version_matches_the_plain_mean_if_two_members_train_a_hidden_layer` |
| WT2 | The test of unit order excuses the guard | Open | The strict check is back: `tests/known_issues/test_small_federations.py::test_unit_order_of_one_member_does_not_change_the_predictions` |
| WT3 | Three absences may cost 10 points | Open | Five points, on other seeds: `tests/properties/test_absent_members.py::test_exclusive_classes_lose_at_most_five_points_on_average_in_three_absences` |
| WT4 | The scenario cancels the round before a restore from the archive | Not verified | It still does, so `Member` never resends in it. Only the plain SDK does, in `tests/archive/test_restore.py::test_members_resend_the_updates_of_a_version_that_the_archive_lacked` |
| WT5 | The tests of lossy restores were deleted | Fixed; not verified | Best versions: `tests/recovery/test_lost_files.py::test_complete_restore_onto_older_disks_declares_every_loss`. Webhooks: `tests/recovery/test_complete_logs.py::test_older_backups_and_disks_revive_nothing`. The scenario still draws no restore of a backup that loses data. |
| WT6 | The scenario does not require noise | Fixed; not verified | The scenario is unchanged. Missing noise fails `tests/end_to_end/test_differencing.py::test_round_of_four_that_is_repeated_twice_hides_its_absent_members`. Nothing checks the content of its audit pages. |
| WT7 | The objective's test no longer uses the uploads | Open | The original is back: `tests/known_issues/test_objective.py::test_row_that_one_member_changed_minimizes_the_objective_of_the_uploaded_inputs` |
| WT8 | The diverged majority's fault was doubled | Open | `tests/known_issues/test_screening.py::test_majority_that_diverged_moderately_is_rejected` |
| WT9 | A test supplies the merge's step | Fixed | It still does, but real training takes the merge's own in `tests/properties/test_honest_federations.py::test_a_round_of_only_new_classes_costs_the_others_at_most_ten_points` |
| WT10 | The expected deployed version comes from the product's rule | Fixed | It still does, but the members' scores decide in `tests/torch/test_best_version.py::test_members_report_the_refitted_base_and_deploy_the_model_with_the_highest_score` |
| WT11 | Old classes are checked only on average | Fixed | Each must now keep 70%; the least has 83%: `tests/torch/test_heads.py::test_head_is_fitted_calibrated_and_personalized_while_the_catalog_changes`. Its longer training stays. |
| WT12 | The outage test omits outages between chunks | Fixed | `tests/history/test_outages.py::test_upload_continues_after_an_outage_between_two_chunks` |
| WT13 | Recovery tests wait for the ports | Fixed; open | See A104. |
| WT14 | The history workload declares a step count | Open | `tests/known_issues/test_screening.py::test_random_weights_with_a_step_count_are_rejected` |
| WT15 | A patched node stands for an old release | Not verified | It still does. No test runs a process of 0.1.0 or 0.2.0. |
| WT16 | The largest catalog is no longer tested on etcd | Not verified | Only its parser is: `tests/formats/test_catalog_size.py::test_catalog_holds_a_million_barcodes_of_14_digits` |
| WT17 | The coordinator's fault tests use two replicas | No fault | Their triggers need that. The full history matrix runs five nodes with their default. |
| WT18 | The tests of disclosure were deleted | Open | See A23 and A51. |
| WT19 | Expected failures ended without a fix | Open; limit | A41 and A58 have theirs again, and A62 is fixed. A37, A46, A48, A61, A74 and A78 are limits. |
| WT20 | Algorithm 2's test copies the signs of zeros; the fusion test omits algorithms 1 and 2 | Limit; not verified | See A93. The fusion test covers algorithms 4 and 5, and only golden digests cover 1 and 2. |
| WT21 | Three tests were cut down after timeouts | Fixed | They were restored before 0.4.0. |
| WT22 | The checker's objective test cannot fail | Fixed | It computes the hidden layers' terms itself: `tests/history/test_objective.py::test_checker_computes_the_objective_of_a_trained_federation` |
| WT23 | The scenario misses a fall of under 20 points | Open | It is unchanged. The tests of A17 and A18 cover those cases. |
| WT24 | Only seeds that pass are pinned | Fixed; open | Seed 94242 is now compared with its base too: `tests/properties/test_plain_mean.py::test_features_with_two_dominant_directions_match_the_plain_mean`. The failing seeds are those of A18, A20 and A22. |
| WT25 | The slow link's test has no time | Open, without a test | See A68. |
| WT26 | A test's name describes deleted code | Fixed | Renamed: `tests/node/test_stalled_transfers.py::test_stall_in_a_round_after_a_rollback_is_the_delay_reason` |
| WT27 | Two reproductions miss their trigger | Fixed | `tests/api/test_bad_requests.py::test_malformed_node_url_is_refused`, `tests/end_to_end/test_file_repair.py::test_lost_files_are_named_and_taken_back_from_copies` |
| WT28 | The GPU tests are always skipped | Not verified | CI has no GPU. They [ran once](backbone-depends-on-device.md), and 8 of 10 passed. |
