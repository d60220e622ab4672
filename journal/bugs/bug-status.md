# The state of every bug since e9feae8

[docs/known-issues.md](../../docs/known-issues.md) gives the trigger and the effect of each open bug and limit.
`tests/known_issues/test_lists.py` checks that every test on this page exists. [recorded-bugs-of-0-4-0.md](recorded-bugs-of-0-4-0.md) decides each bug that 0.4.0 had recorded. [promise-check-of-0-5-0.md](promise-check-of-0-5-0.md) has the last checks and their leads.

| State | Count |
| --- | --- |
| Open, with a strict `xfail` test | 86 |
| Open, without a test | 5 |
| Limits | 31 |

## Open bugs

`pytest tests/known_issues --runxfail` prints the figures of most. Its tests expect only the exception of their last check, so a broken set-up fails them.

### Data with a single copy

| Bug | Test |
| --- | --- |
| Offloaded inputs have one copy | `tests/known_issues/test_lost_data.py::test_offloaded_input_survives_the_damage_of_one_file` |
| Only the archive has an offloaded input's descriptor | `tests/known_issues/test_lost_data.py::test_inputs_that_nodes_have_are_available_after_the_archive_is_abandoned` |
| Data directories from before an offloading lack the descriptors | `tests/known_issues/test_older_disks.py::test_older_chunks_have_the_inputs_that_were_offloaded_and_recalled` |
| A drain waits for a chunk that is corrupt on all its holders | `tests/storage/test_repair.py::test_a_drain_completes_although_a_chunk_is_corrupt_on_all_holders` |
| [A permanent S3 error status of one file stops `verify`](s3-bit-rot-stops-verify.md) | `tests/archive/test_archive_reads.py::test_verification_continues_after_a_file_with_a_permanent_error_status` |
| An archived segment has one file | `tests/known_issues/test_archived_metadata.py::test_archived_changes_survive_the_damage_of_one_segment_file` |
| [A partial S3 outage is reported as damage of chunks](s3-partial-outage.md) | `tests/archive/test_archive_reads.py::test_partial_outage_of_an_s3_server_is_no_damage` |
| [Bit rot of the metadata on S3 is repaired but not reported](s3-partial-outage.md) | `tests/archive/test_archive_reads.py::test_verification_reports_bit_rot_of_the_metadata_on_s3` |

### Recovery without proof of the latest state

| Bug | Test |
| --- | --- |
| Outdated images of whole machines look current | `tests/recovery/test_diverged_sources.py::test_logs_from_outdated_images_of_whole_machines_prove_nothing` |
| A restore counts on an archive that it cannot read | `tests/known_issues/test_lost_data.py::test_restore_does_not_count_on_the_chunks_of_a_lost_archive` |
| A restore waits only two minutes for a voter | `tests/recovery/test_diverged_sources.py::test_version_in_the_log_of_a_voter_that_starts_slowly_is_restored` |
| [Evidence calls a cancelled upload lost before the first version](evidence-misjudges-receipts.md) | `tests/known_issues/test_archived_metadata.py::test_evidence_does_not_call_a_cancelled_upload_lost_before_the_first_version` |

### Faults that the objective does not show

| Bug | Test |
| --- | --- |
| The classifier's term is 0 for every model if the base is untrained | `tests/known_issues/test_objective.py::test_classifier_from_an_untrained_base_has_a_lower_objective_than_its_negation_and_the_plain_mean`<br>`tests/known_issues/test_objective.py::test_guard_refuses_a_faulty_discriminant_from_an_untrained_base` |
| [A version is not the objective's minimum](../design/objective-on-uploads.md#what-remains) | `tests/known_issues/test_objective.py::test_version_with_kronecker_importance_has_a_lower_objective_than_its_perturbations` |
| [The classifier's term has a tolerance](../design/objective-on-uploads.md#what-remains), without which the guard would leave new classes unlearned | `tests/known_issues/test_unnoticed_differences.py::test_classifier_that_loses_five_points_has_a_higher_objective` |

### Averaging and estimated class means

| Bug | Test |
| --- | --- |
| Version 1 from independent starts of a narrow network is below most members | `tests/known_issues/test_independent_starts.py::test_first_version_from_independent_starts_beats_the_median_member` |
| [Version 1 of a fine-tuned network without an initial model is below its members](untested-reference-without-base.md) | `tests/known_issues/test_separable_networks.py::test_first_version_of_a_fine_tuned_network_without_a_base_beats_the_median_member` |
| [Version 1 of an untrained, deep depthwise network is below its members](grouped-convolution-statistics.md) | `tests/known_issues/test_separable_networks.py::test_first_version_from_an_untrained_initial_model_beats_the_median_member` |
| Degenerate features lower a version below its base | `tests/known_issues/test_small_federations.py::test_version_with_nearly_constant_features_keeps_the_accuracy_of_its_base` |
| A member's unit order changes the predictions | `tests/known_issues/test_small_federations.py::test_unit_order_of_one_member_does_not_change_the_predictions` |
| Late statistics lower a version below the plain mean | `tests/known_issues/test_small_federations.py::test_version_matches_the_plain_mean_if_the_only_member_with_several_classes_is_late` |
| Predicted features are unchecked without a backbone | `tests/merge/reference/test_prediction_check.py::test_prediction_is_checked_if_the_spec_has_no_backbone` |
| An accurate transformer improves slowly | No test. It needs a pretrained model, which CI does not have. |
| A reference file allows a step that costs accuracy | No test. It needs a pretrained model, which CI does not have. |
| A ResNet's first unfrozen version loses accuracy | `tests/known_issues/test_partial_training.py::test_unfreezing_a_trained_network_on_few_classes_per_member_keeps_its_accuracy` |
| Only late inputs cost accuracy | `tests/known_issues/test_partial_training.py::test_round_of_only_late_inputs_keeps_the_accuracy_of_a_batch_norm_network` |

### Classes that a round does not train

| Bug | Test |
| --- | --- |
| A new class displaces a look-alike without samples | `tests/merge/classifier/test_new_classes.py::test_new_class_takes_at_most_half_of_the_accuracy_of_a_nearly_identical_class` |
| [New classes displace an unrelated class of a small catalog](new-class-takes-unrelated-samples.md) | `tests/known_issues/test_catalog_changes.py::test_new_classes_cost_no_unrelated_class_of_a_small_catalog_half_of_its_samples` |
| [The protection of old classes lowers a new class's recall](new-class-takes-unrelated-samples.md) | `tests/known_issues/test_catalog_changes.py::test_new_classes_of_an_underconfident_head_have_a_recall_of_75_percent` |
| A trained backbone forgets absent classes | `tests/torch/test_partial_rounds.py::test_ten_rounds_of_a_trained_backbone_keep_the_absent_classes_of_a_cosine_head` |
| [A linear head loses well-separated absent classes](absent-classes-leave-margin-unused.md) | `tests/torch/test_partial_rounds.py::test_trained_backbone_keeps_well_separated_absent_classes_of_a_linear_head` |
| Absent look-alikes at the centre of the features lose their predictions | `tests/merge/classifier/test_placeholders.py::test_absent_look_alikes_at_the_center_of_the_features_keep_their_accuracy` |
| An absent member's classes lose over 5 points | `tests/properties/test_absent_members.py::test_exclusive_classes_lose_at_most_five_points_on_average_in_three_absences` |
| Classes without samples shorten the step | `tests/known_issues/test_partial_training.py::test_members_that_stock_a_third_of_a_trained_initial_model_get_a_quarter_of_their_change` |
| With a bias, a restored class's first training is discarded | `tests/known_issues/test_averaged_heads.py::test_training_of_a_restored_class_enters_its_first_version` |
| [A frozen cosine head on signed features predicts a retired class](frozen-cosine-head-predicts-retired.md) | `tests/known_issues/test_catalog_changes.py::test_frozen_cosine_head_on_signed_features_predicts_no_retired_class` |
| A cosine head predicts a retired class for an unknown input | `tests/known_issues/test_catalog_changes.py::test_cosine_head_without_class_statistics_predicts_no_retired_class`. In a fitted head, no input of the tests has the features that select a retired row. |
| An averaged head loses an absent member's classes | `tests/known_issues/test_averaged_heads.py::test_exclusive_classes_under_a_batch_norm_of_the_logits_lose_at_most_five_points_in_an_absence` |

### Privacy costs accuracy

| Bug | Test |
| --- | --- |
| A withheld layer is below the plain mean | `tests/known_issues/test_small_federations.py::test_version_matches_the_plain_mean_if_two_members_train_a_hidden_layer`<br>`tests/known_issues/test_objective.py::test_row_that_one_member_changed_minimizes_the_objective_of_the_uploaded_inputs` |
| [A very strong decay hides training](16-bit-decay-counts-as-change.md) | `tests/merge/test_decayed_rows.py::test_rows_that_all_members_trained_with_a_very_strong_l2_penalty_are_published` |
| Blinding noise costs over 10 points | `tests/known_issues/test_small_federations.py::test_exact_repetitions_after_rollbacks_cost_at_most_ten_points` |

### Changes that no other input hides

| Bug | Test |
| --- | --- |
| Changes that recur without a rollback are not blinded | `tests/known_issues/test_privacy.py::test_changes_that_recur_in_the_next_round_do_not_reveal_an_absent_member` |
| The noise of running statistics is limited | `tests/known_issues/test_privacy.py::test_repeated_merge_hides_running_means_that_differ_by_a_standard_deviation` |
| Changes are not counted per column | `tests/known_issues/test_privacy.py::test_columns_that_one_member_changed_are_not_published` |
| Weight decay counts as a change in a vector | `tests/known_issues/test_privacy.py::test_weight_decay_of_the_others_does_not_reveal_the_only_change_of_a_vector_element` |
| [Weight decay counts as a change before a BatchNorm and in a late update](weight-decay-counts-as-change.md) | `tests/known_issues/test_privacy.py::test_weight_decay_before_a_batch_norm_does_not_reveal_the_only_change_of_a_row`<br>`tests/known_issues/test_privacy.py::test_weight_decay_of_late_inputs_does_not_reveal_the_only_change_of_a_row` |
| Weight decay counts as a change in a narrow row | `tests/known_issues/test_privacy.py::test_weight_decay_of_the_others_does_not_reveal_the_only_change_of_a_narrow_row` |
| An earlier SDK blinds decayed rows | `tests/known_issues/test_privacy.py::test_decayed_rows_that_an_earlier_sdk_blinded_do_not_reveal_the_only_change` |
| Blinded repetitions exceed the bound | `tests/known_issues/test_privacy.py::test_merge_of_three_that_is_repeated_with_another_member_stays_within_the_bound` |
| The noise of rare classes can be averaged away | `tests/known_issues/test_privacy.py::test_noise_of_a_rare_class_repeats_with_a_base_outside_the_state_directory` |
| [Weight decay in 16 bits counts as a change](16-bit-decay-counts-as-change.md) | `tests/merge/test_decayed_rows.py::test_rows_of_one_member_keep_the_base_under_an_l2_penalty_in_bfloat16`<br>`tests/merge/test_decayed_rows.py::test_16_bit_rows_of_one_member_keep_the_base`<br>`tests/merge/test_decayed_rows.py::test_16_bit_decay_is_detected_in_float32_values_of_a_shortened_step` |
| [An L2 penalty that overshoots 0 counts as a change](16-bit-decay-counts-as-change.md) | `tests/known_issues/test_privacy.py::test_l2_penalty_that_overshoots_zero_does_not_reveal_the_only_change_of_a_row` |
| [A repeated merge without a base is not blinded](attempts-at-visible-changes.md) | `tests/known_issues/test_visible_changes.py::test_repeated_first_merge_without_an_initial_model_hides_an_absent_member` |
| [A repeated block of a matrix is not blinded](attempts-at-visible-changes.md) | `tests/known_issues/test_visible_changes.py::test_repeated_block_of_a_matrix_does_not_reveal_that_of_an_absent_member` |
| [The noise is selected before the discounts](attempts-at-visible-changes.md) | `tests/known_issues/test_visible_changes.py::test_repeated_merge_that_discounts_the_other_inputs_stays_within_the_bound` |
| Many blinded repetitions exceed the bound | `tests/known_issues/test_visible_changes.py::test_eight_blinded_repetitions_stay_within_the_bound` |
| [The rounding of running statistics is limited](attempts-at-visible-changes.md) | `tests/known_issues/test_visible_changes.py::test_running_means_of_the_only_undiscounted_input_are_hidden_as_by_a_third_input`<br>`tests/known_issues/test_visible_changes.py::test_bias_of_a_batch_norm_does_not_reveal_the_error_of_its_running_mean`<br>`tests/known_issues/test_visible_changes.py::test_running_variances_of_the_only_undiscounted_input_are_hidden_as_by_a_third_input` |

### Mistakes that resemble valid input

| Bug | Test |
| --- | --- |
| A moderately diverged majority is merged | `tests/known_issues/test_screening.py::test_majority_that_diverged_moderately_is_rejected` |
| Random weights without a gain are not rejected | `tests/known_issues/test_screening.py::test_random_weights_with_a_step_count_are_rejected` |
| An honest member that learns most is discounted | `tests/known_issues/test_screening.py::test_only_member_that_learns_with_a_loss_function_keeps_its_weight` |
| [A JAX member that normalises in `apply` is rejected](jax-normalization-in-apply.md) | `tests/jax/checks.py::test_normalization_inside_apply_reports_no_other_input_scale` |
| An embedding model is taken for a classifier | `tests/known_issues/test_ambiguous_inputs.py::test_unnormalized_embedding_model_with_labels_below_its_width_is_refused` |
| A refused program has already reported | `tests/known_issues/test_ambiguous_inputs.py::test_program_that_is_refused_for_its_normalization_leaves_no_report` |
| A title becomes a class | `tests/known_issues/test_ambiguous_inputs.py::test_title_without_a_known_word_is_refused` |
| Personalisation overfits augmented copies | `tests/known_issues/test_ambiguous_inputs.py::test_strongly_augmented_copies_of_held_out_samples_are_not_fitted` |
| An update of an earlier revision is merged | `tests/known_issues/test_unnoticed_differences.py::test_round_accepts_no_update_that_was_trained_with_another_revision` |

### Checkpoints and exports of a member's script

| Bug | Test |
| --- | --- |
| `start_round` overwrites a loaded checkpoint | `tests/torch/test_member_checkpoints.py::test_model_checkpoint_that_start_round_overwrites_must_be_loaded_again` |
| An average of Lightning checkpoints has the wrong class order | `tests/integrations/test_row_order.py::test_average_of_checkpoints_in_a_round_of_the_script_keeps_its_classes` |
| A script's own `state_dict` has the catalog's order | `tests/integrations/test_row_order.py::test_state_dictionary_in_a_round_of_the_script_follows_its_labels` |
| [The rows of a barely trained own classifier are permuted](own-classifier-rows.md) | `tests/torch/test_own_weights.py::test_logits_of_the_labels_survive_the_start_and_a_restart` |
| [Many samples of one misclassified label shift a checkpoint's rows](one-sample-shifts-rows.md) | `tests/torch/test_own_weights.py::test_one_misclassified_label_does_not_shift_the_rows` |
| [The fine-tuning on a balanced stream has the prior of `class_counts`](fine-tuning-batch-prior.md) | `tests/torch/test_deployed_model.py::test_fine_tuning_has_the_prior_of_balanced_batches_despite_class_counts` |
| A frozen, merged `peft` model skips a version's adapters | `tests/torch/test_peft_exports.py::test_unmerged_weights_load_into_a_frozen_merged_model_with_other_base_weights` |
| A copy of a killed export has dangling links | `tests/client/test_file_switch.py::test_visible_entries_of_a_killed_export_are_complete` |
| `open` can fail during an export | `tests/client/test_file_switch.py::test_open_that_is_preempted_until_the_export_ends_resolves_its_link` |
| A script's own `state_dict` has the catalog's rows | `tests/integrations/test_row_order.py::test_state_dictionary_of_a_member_with_a_part_of_the_catalog_follows_its_labels` |
| [An early or unrecorded checkpoint is overwritten silently](checkpoint-overwritten-by-start-round.md) | `tests/torch/test_member_checkpoints.py::test_unrecorded_checkpoint_that_start_round_overwrites_warns` |
| [A checkpoint without running statistics is accepted](adapter-checkpoint-omits-buffers.md) | `tests/torch/test_member_checkpoints.py::test_model_checkpoint_without_its_running_statistics_is_refused` |
| [A rejection that SDK 0.4.0 has handled leaves no record](rejected-training-of-earlier-release.md) | `tests/torch/test_member_lifecycle.py::test_checkpoint_of_a_rejection_that_an_earlier_release_has_handled_is_refused` |

### Secrets in the metadata

| Bug | Test |
| --- | --- |
| A backup holds the archive's key | `tests/known_issues/test_archived_metadata.py::test_backup_of_the_metadata_does_not_hold_the_key_of_the_archive` |

### Operators that depend on the device

| Bug | Test |
| --- | --- |
| [The backbone of an attention model depends on the device](backbone-depends-on-device.md) | `tests/torch/test_gpu.py::test_model_on_a_gpu_gives_the_results_of_the_cpu`, which runs only with a GPU |

### Resources that no limit counts

| Bug | Test |
| --- | --- |
| Records of offloaded files stay in etcd | `tests/known_issues/test_resources.py::test_metadata_has_no_record_for_each_offloaded_input` |

### Slow links and overloaded machines

| Bug | Test |
| --- | --- |
| Uploads over a lossy link are slow | No test. It is a time, which only a benchmark measures. |
| A coordinator with a slow link is replaced late | No test. It is a time, which only a benchmark measures. |
| An overloaded coordinator loses its lease, or resigns as if its link were slow | No test. It needs a full-size round. |
| Slow voters stall a sealed round | `tests/known_issues/test_slow_nodes.py::test_voter_with_a_stalled_disk_is_replaced_by_a_healthy_spare` covers the missing replacement. The stall was seen in [two](../design/faults-at-the-limits.md) runs at full size. |
| Concurrent operator commands starve | `tests/known_issues/test_slow_nodes.py::test_operator_command_commits_while_another_node_runs_unrelated_commands` |
| A media error under a result file kills the node | `tests/known_issues/test_slow_nodes.py::test_unreadable_page_of_a_result_file_does_not_kill_the_process` |
| Unchanged unstocked rows defeat the relay | `tests/known_issues/test_slow_nodes.py::test_unchanged_unstocked_rows_make_no_task_read_both_the_weights_and_the_statistics` |
| [A shared slow link stalls a round](shared-slow-link-stalls-round.md) | `tests/known_issues/test_slow_nodes.py::test_link_probes_back_off_while_all_of_them_time_out`<br>`tests/known_issues/test_slow_nodes.py::test_transfer_that_progresses_outlasts_failed_heartbeats` |
| [Results exceed the memory while the disk stays full](full-disk-merge-memory.md) | `tests/node/test_full_disk_merge.py::test_results_stay_within_the_memory_while_the_disk_stays_full` |

## Limits

| Limit | Why no fix removes it |
| --- | --- |
| After the loss of all disks, the [archive](../../docs/operator/archive.md#restore-from-it) lacks the changes within its lag. | The archive is asynchronous. |
| A file that fails to copy holds the archived metadata for two minutes under each coordinator. The archive then names it without having it. | One file must not stop the archiving of the metadata. |
| A [recovery](../../docs/operator/recovery.md#after-metadata-was-lost) that lacks two commit logs loses the changes that only they have, suspends all tokens, and can miscount the week's rounds. | A commit is in two logs. |
| If every disk and `FILE.restores` are lost, and the clock is behind that of an earlier restore, [version numbers](../../docs/operator/recovery.md#after-metadata-was-lost) can recur. | Nothing that survives has the earlier numbers. |
| [Evidence](../../docs/operator/evidence.md#the-report) cannot tell which of a member's accepted uploads in one round a release before 0.3.0 rejected. | Those releases recorded no digest. |
| A [restore](../../docs/operator/recovery.md#diverged-sources) on machines that kept the commit logs of a trial restore from the same backup continues that trial. Delete `commit-log/` after a trial. | The sources equal those of a real second restore. |
| A [return to the earlier release](../../docs/operator/guide.md#return-to-the-earlier-release) loses every change since the backup, and revoked member tokens work again. | That release cannot read the later commit logs. |
| A cluster with two replicas loses uploads with two hosts, unless they share a [zone](../../docs/operator/zones.md). | No copy remains. |
| Whole-machine copies of all [voters](../../docs/operator/voters.md#limits) serve their old store, and a copy of unused bundles creates a second cluster. | Nothing on a copy shows its age. |
| With one of three [voters](../../docs/operator/voters.md#limits) down, a restart of another stops the service; after the demotion, a lost disk needs `force-quorum`. | Two voters cannot prove that they are current. |
| A voter can serve a [flipped bit](../../docs/operator/voters.md#a-damaged-database) in etcd's own fields until the next comparison. | Those fields have no checksum. |
| [Retention](../../docs/operator/retention.md), `prune` and `member erase` end the replay of the affected versions. | The operator deleted the data. |
| A sealed round [waits](../../docs/reference/guarantees.md) for an input whose only replica may be on a node that is down, and a merge that keeps crashing is [retried](../../docs/internals/rounds.md#memory) only hourly. | Promise 1 forbids dropping the input, and each attempt can crash the nodes of all federations. |
| On SQLite, a node that is paused inside a commit blocks all writes. | Only its holder releases the lock. |
| A suspended machine that resumes alone can set an [early deadline](../../docs/internals/rounds.md#time-and-the-weekly-limit). | It looks like a restart. |
| After a rollback, an upload without [blinding](../../docs/operator/security.md#one-merge-per-update), as with `curl`, is refused, and no node can check that a client blinded. | Only the member knows its earlier change. |
| Members can [infer](../../docs/operator/security.md#what-remains-visible) the look of a class, who probably stocks it, and sample counts to a factor of 4. | A weighted mean and a classifier reveal them. |
| After an [erasure](../../docs/operator/deletion.md), copies stay on removed nodes' disks and in a disabled archive, and names and digests stay for ever. | No node controls those copies. |
| A retired node's key still signs valid [evidence](../../docs/operator/evidence.md), an etcd connection that it has open stays, and nodes accept every certificate of [your own CA](../../docs/operator/security.md#your-own-ca). | A statement has no trusted time, etcd checks a certificate only in the handshake, and the CA is the trust root. |
| The [second-admin rule](../../docs/operator/operators.md) counts tokens, and covers only some commands. | The cluster cannot tell who holds a token, and a revocation or a rollback must not wait for a second admin. |
| A [mistake](../../docs/internals/influence.md#limits) of most members, a few swapped labels, a wrong `sharding`, another preprocessing or a JAX `apply` of another function can pass the outlier stage. | The updates hold no evidence of it. |
| A few reports can [withdraw](../../docs/operator/version-status.md) an unchanged model, or approve one that harms a minority. | Any statistical test has an error rate. |
| An [export](../../docs/member/deployment.md)'s threshold, `config.json` and converted weights are unsigned, and a store learns of no withdrawal during an outage. | The member computes them, and no node is reachable. |
| With a [trainer's callback](../../docs/member/trainers.md), `trainer.predict` has the catalog's order after `load_version`, and `ddp_spawn` gives the launcher no receipt. | Both are documented behaviour. |
| A 16-bit round that [resumes](../../docs/member/pytorch-training.md#checkpoints) from a checkpoint differs by rounding. | No checkpoint holds the rounding errors, and [a form without them](bfloat16-resumption.md) was less accurate in every run. |
| Without a GPU, a member's reference passes of a fully trained ViT-B take several minutes. | That is their arithmetic on a CPU. |
| [History pages](../../docs/operator/retention.md#old-reports-and-audit-entries) and a spec above 1 MiB are stored like a model. With all their replicas, they are lost unless a backup or the archive has them. | No copy remains, and keeping them in etcd would let it grow without a bound. |
| A dead [coordinator](../../docs/internals/rounds.md#the-coordinator) that was overloaded in its last two minutes is replaced up to 16 times more slowly. | Only a timeout tells a dead node from an overloaded one, and a shorter one restarts the merges of a loaded cluster. |
| A node that hangs [behind a proxy](../../docs/operator/public-address.md#failures) delays a transfer by about 12 s, and an outage of over 30 s between two chunks makes the SDK send one again. | Only a timeout shows a silent connection, and a node must close idle ones. |
| A [stream](../../docs/member/pytorch-training.md#streams) that repeats its samples needs `class_counts`. Otherwise they count several times, and a rare class gets no noise. | A stream has no indices, and augmented copies differ. |
| An [upgrade](../../docs/operator/guide.md#upgrade) from 0.1.0 or 0.2.0 has an outage. Versions of algorithms 1 to 3 cannot score another model, and a replay of algorithm 2 takes the signs of a buffer's zeros from the published model. | Released code is frozen, and the manifests of algorithm 2 do not record the CPU type. |

Missed targets and untested cases are no limits. [docs/known-issues.md](../../docs/known-issues.md#missed-targets) lists them.

## Fixed since 5d6e97d3

Each file names its tests. A case that remains is among the open bugs.

- [A cancelled transfer left a connection open](cancelled-handshake-leaks-connection.md)
- [Exports into a copy of a killed export failed](export-into-copy-of-killed-export.md)
- [`start_round` permuted the rows of a few reordered labels](few-reordered-labels.md)
- [`save_model` wrote a merged adapter that members would apply twice](frozen-merged-adapter-is-saved.md)
- [HAProxy disabled all nodes for good if DNS failed at its start](haproxy-starts-without-dns.md)
- [Hosts with IPv6 addresses blocked `cluster nodes --wait` and HAProxy](ipv6-hosts.md)
- [Behind nginx, a slow member never received `round_closed`](nginx-hides-early-refusal.md)
- [A personalised model had the class prior of a balanced sampler](personalization-uses-sampler-prior.md)
- [`score_models` skipped the published adapters of a merged `peft` model](scores-omit-merged-adapters.md)
- [Abandoning the archive deleted the last replicas](abandoned-archive-deletes-replicas.md)
- [An unreadable segment hid a later archive](unreadable-segment-hides-later-archive.md)
- [The mark of an unconfirmed commit refuted complete logs](unconfirmed-commit-refutes-complete-logs.md)
- [Nodes deleted intact replicas of a damaged archive file](damaged-archive-releases-replicas.md)
- [Throttling was reported as damage](throttling-reported-as-damage.md)
- [With an absent node, a restore onto older disks deleted their only models](absent-node-hides-removed-models.md)
- [Chunks below an empty mount point counted as archived](unmounted-archive-loses-chunks.md)
- [A restore from a disabled archive crashed](disabled-archive-is-unrestorable.md)
- [An archive whose storage was reverted was reported complete](reverted-archive-reported-complete.md)
- [Bit rot on an S3 server stopped every `verify`](s3-bit-rot-stops-verify.md)
- [A new coordinator did not notice a reverted archive](revert-during-restart-unnoticed.md)
- [The audit listing showed an entry that no commit log had](audit-shows-unlogged-entry.md)
- [An unapproved `configure` stopped the archiving](unapproved-configure-stops-archiving.md)
- [A lost history page blocked every later prune](lost-page-blocks-prune.md)
- [Each catalog change in a round added a whole catalog to the merge](catalog-changes-multiply-merge-memory.md)
- [One federation's error stopped the cleanup of the others](cleanup-error-stops-other-federations.md)
- [A copy of a merged update entered the next merge](copy-enters-a-later-merge.md)
- [The dashboard omitted or misstated five things](dashboard-differs-from-commands.md)
- [An update stayed refused after its copy had ceased to count](duplicate-rejection-is-permanent.md)
- [A tombstone in a history page evaded a backup's hold](history-page-evades-hold.md)
- [A restore revived an expired operator](late-log-ignores-shortened-lifetime.md)
- [A restore was complete although another node's mark proved a later state](later-mark-is-ignored.md)
- [nginx did not start while one node's name did not resolve](nginx-needs-every-name.md)
- [One admin could end the archive](one-admin-replaces-archive.md)
- [A pending upload brought a rejected training back](pending-upload-of-rejected-training.md)
- [A restore invalidated the checkpoints of a round that continued](renumbered-base-invalidates-checkpoint.md)
- [The documented restore did not undo an upgrade](return-to-earlier-release-undocumented.md)
- [A slow takeover repeated a finished merge](slow-takeover-repeats-the-merge.md)
- [A member on a slow link never received the refusal of a chunk](slow-upload-misses-its-refusal.md)
- [A node's tasks and caches could exceed its memory](task-budget-omits-caches.md)
- [A chunk that the archive served was reported as unavailable](unstored-archived-chunk-called-missing.md)
- [A rolling upgrade from 5d6e97d3 mixed two task graphs of algorithm 4](upgrade-mixes-task-graphs.md)
- [A restore that had waited for a node reloaded a serving cluster](waiting-restore-reloads-a-live-store.md)
- [A refused `archive configure` left a wrong key, and upper-case keys were refused](archive-key-file.md)
- [An archive segment named a model before its copy had ended](archive-names-uncopied-objects.md)
- [Nodes deleted their replicas although the archive was lost](lost-archive-deletes-replicas.md)
- [A read error of one archived file hid its second copy](archive-read-error-hides-second-copy.md)
- [A late update without its base undid training](late-update-without-its-base.md)
- [A new class took the samples of old classes that it did not resemble](new-class-takes-unrelated-samples.md)
- [A cosine head on a frozen backbone lost up to 26 points for its confidence](cosine-rows-trade-accuracy.md)
- [Well-separated classes of an absent member lost up to 78 points](absent-classes-leave-margin-unused.md)
- [A frozen cosine head predicted retired classes](frozen-cosine-head-predicts-retired.md)
- [Adapters on a large backbone were merged without a check of the features](unchecked-large-backbone.md)
- [Ordinary faults of the archive's storage stopped it, or went unnoticed](archive-storage-faults.md)
- [Files that only the archive has were misreported or unreadable](archived-files-misreported.md)
- [A restore onto older disks deleted their only models](restore-deletes-removed-models.md)
- [Reverted commit logs proved a complete recovery, and version numbers recurred without logs](outdated-logs-look-current.md)
- [A restore did not wait for a voter with later changes](restore-omits-slow-voter.md)
- [Backups lacked the history pages, and the commit logs a very large catalog change](backup-lacks-history-pages.md)
- [A restore that lost every version stopped the members](restore-without-versions-stops-members.md)
- [Evidence called a cancelled upload lost, and excused a dropped one](evidence-misjudges-receipts.md)
- [One damaged file of the archive lost an offloaded version](offloaded-model-has-one-copy.md)
- [One lost chunk made a restore from the archive lose every version, and lost files were deployed](archive-drops-partly-lost-objects.md)
- [A backup's hold could stall a publication](hold-keeps-expired-version-file.md)
- [A restore counted on a lost machine's chunks, and did not declare lost history pages](restore-misses-losses.md)
- [Attachments could publish other systems' secrets](attachments-with-foreign-secrets.md)
- [Blinding missed columns, buffers and later lost merges, and tripled the update](blinding-missed-repetitions.md)
- [A blinded update was merged again without its noise](blinded-update-merged-twice.md)
- [A repeated blinded upload needed a removed base](blinded-upload-needs-removed-base.md)
- [An update could enter a repeated merge without the noise that it needed](blinding-skipped.md)
- [Models that a script saved or loaded in a round had the wrong class order](callback-saved-models-had-wrong-rows.md)
- [A callback uploaded other weights than the script had trained](callback-uploaded-other-weights.md)
- [A callback uploaded an unfinished training, or lost a finished one](callback-uploaded-unfinished-training.md)
- [A failed download left its `.change` file](change-file-left-behind.md)
- [A checkpoint that was loaded before `start_round` was overwritten silently](checkpoint-overwritten-by-start-round.md)
- [Weight decay counted as a change of a row](weight-decay-counts-as-change.md)
- [Rounding errors and blinding noise made a decayed row count as changed](decayed-rows-count-as-trained.md)
- [Trained 16-bit rows were withheld](16-bit-trained-rows-withheld.md)
- [Rounding left a sparse change visible](rounding-keeps-sparse-change.md)
- [A restart undid `set-zones --clear`](cleared-zones-return.md)
- [Reading the configuration during a round stopped the next one](configuration-read-during-a-round.md)
- [A node of an earlier release started on data that it damages](earlier-release-damages-newer-data.md)
- [A token's lifetime differed from what the operator typed](expiry-differs-from-the-command.md)
- [Stores' libraries misread the export](export-misread-by-transformers.md)
- [The loss of a coordinator's zone could discard or delay the whole merge](failover-repeats-merge.md)
- [Four faults of the callbacks' new rules](faults-of-the-callbacks-new-evidence.md)
- [Features were accepted during an upgrade](feature-checks-read-cached-nodes.md)
- [`MergeStrategy` ignored the reference inputs of a large backbone](flower-ignores-reference-inputs.md)
- [A recovery took a higher epoch for a later state, and any log for proof](higher-epoch-taken-for-later-state.md)
- [Higher retention limits removed versions](higher-retention-limits-remove-versions.md)
- [A model's own loss trained ignored labels as the first class](ignored-labels-trained-as-row-0.md)
- [An interrupted export mixed two versions](interrupted-export-mixes-versions.md)
- [A JAX member continued a round whose base was refused](jax-continues-unmergeable-round.md)
- [A layer that an Optax optimizer froze was moved and uploaded](jax-frozen-layer-moves.md)
- [Files at and beyond the documented limits](large-files-and-specs.md)
- [A restore or the archive lacked a large spec](large-spec-is-lost.md)
- [`load_version` in the body of `iterate_rounds` discarded the training](load-version-in-the-round-loop.md)
- [One member's running statistics were published](lone-running-statistics.md)
- [Three kinds of model failed in their first round](models-refused-after-the-training.md)
- [The round momentum of untrained layers exposed a lone member's change](momentum-counts-as-a-change.md)
- [After `replace-authority` and a rollback, independent updates got noise](new-authority-loses-sketches.md)
- [One update under two members' credentials counted twice](one-update-of-two-members.md)
- [Four commands of the operator left a wrong state](operator-commands-of-0-4-0.md)
- [Ordinary S3 servers were refused](ordinary-s3-servers-refused.md)
- [An outage delayed the save, and the loop ignored its timeout](outage-blocks-saving.md)
- [An outdated cluster deleted later versions from the archive and the disks](outdated-cluster-deletes-from-the-archive.md)
- [A second job's update entered the next round](overlapping-job-fills-next-round.md)
- [The cluster overstated what it survives](overstated-fault-tolerance.md)
- [Without an initial model, a member's own classifier was permuted, and a `peft` model refused](own-classifier-rows.md)
- [An earlier backup of the same history counted as diverged](paged-audit-entry-counts-as-divergence.md)
- [A history page took the tombstones of a later erasure](page-moves-erasure-tombstones.md)
- [An export of a `peft` model lacked its adapters or all weights](peft-export-without-adapters.md)
- [After a restore, an update of the wrong shape raised `ValueError`](wrong-shape-after-restore.md)
- [A recovery understated its losses](recovery-understated-its-losses.md)
- [A refitted model had the previous preprocessing](refitted-model-with-previous-preprocessing.md)
- [A rejected training of SDK 0.4.0 was uploaded again](rejected-training-of-earlier-release.md)
- [Only the first 100 rejections of a merge took effect](rejections-above-100.md)
- [`member remove` failed after about 1,020 removals](removal-reads-every-former-member.md)
- [A removed version became the best one, or blocked a withdrawal](removed-version-is-selected.md)
- [A repaired copy was deleted, leaked or counted as lost](repaired-copy-is-ignored.md)
- [A program with unnormalised inputs reported before it was refused](report-before-scale-refusal.md)
- [A restart sent a rejected training again](restart-undoes-rejection.md)
- [A restore discarded intact models, and made lost ones unrepairable](restore-discards-models.md)
- [After a restore, retention deleted the deployed version](restore-exposes-best-version-to-retention.md)
- [Retention wrote tombstones again that the first history page had just taken](removal-rewrites-paged-tombstones.md)
- [The training of a class that was added again was discarded](restored-class-training-discarded.md)
- [Retention blocked a continued round](retention-blocks-continued-round.md)
- [A round erased the classes that it had no samples of](rounds-erase-classes-without-samples.md)
- [A proxy's error or a restore discarded a saved update](saved-update-discarded.md)
- [Scores and error rates did not describe the deployed model](scores-of-another-model.md)
- [A script's own checkpoints had the catalog's row order](script-checkpoints-in-catalog-order.md)
- [Requests for a second admin were evicted, or matched other values](second-admin-requests.md)
- [A reference file of few samples lowered the accuracy](small-reference-file.md)
- [A version changed between its selection and its use](stale-version-selection.md)
- [Lightning never finished a stream's epoch that exceeded `max_time`](stream-epoch-exceeds-max-time.md)
- [A throttled store loaded a withdrawn version](throttling-taken-for-outage.md)
- [A new training configuration stopped members for good](training-config-change-traps-members.md)
- [Rollbacks, cancellations and restores ended `iterate_rounds`](unattended-loop-ends.md)
- [The extrapolation overshot members that had converged](extrapolation-overshoots.md)
- [Version 1 from independent starts was below most members](independent-starts-below-most-members.md)
- [A merge without a base used the reference inputs untested](untested-reference-without-base.md)
- [The BatchNorm statistics of a grouped convolution did not fit its merged filters](grouped-convolution-statistics.md)
- [The classifier did not fit a fine-tuned transformer](unchecked-merged-features.md)
- [Stores got an unreviewed classifier as approved](unreviewed-refit-served-as-approved.md)
- [A published `weight_norm` head did not have the manifest's objective](weight-norm-objective.md)
- [The objective held the merge's own output](circular-objective.md)
- [The guard published a plain mean that erased the classes without samples](guard-erases-absent-classes.md)
- [A script with one label did not train its class](one-label-script.md)
- [A merged `peft` baseline was scored with its adapter applied twice](merged-baseline-adapter-applied-twice.md)
- [A resumed round lost a part of its recipe](resumed-round-loses-recipe-state.md)
- [Bare unknown inputs were refused beside a renumbered validation set](unknown-inputs-beside-renumbered-validation.md)
- [Adapters that peft had widened were refused after the training](widened-adapters-lose-round.md)

## Known bugs of e9feae8

The tests from here on pass. "Partly fixed" means that a case remained, which is now an open bug or a limit above, or was fixed later.

| Id | Bug | State | Tests | Journal | What remains, and what was tried |
| --- | --- | --- | --- | --- | --- |
| K1 | A frozen layer failed every merge | Fixed | `tests/end_to_end/test_mean_step.py::test_round_publishes_although_a_layer_has_no_mean_step` | [k1-frozen-layer-stalls-round](k1-frozen-layer-stalls-round.md) | |
| K2 | One lost or overflowing input stalled a round | Fixed | `tests/node/test_coordinator_faults.py::test_input_without_an_intact_replica_is_rejected_if_the_others_make_a_quorum`<br>`tests/end_to_end/test_merge_overflow.py::test_input_that_alone_causes_an_overflow_is_rejected_if_the_others_make_a_quorum` | [k2-one-input-stalls-round](k2-one-input-stalls-round.md) | The round still waits while an unreachable disk may have a replica. |
| K3 | Hundreds of uploaders on starved CPUs time out | Fixed | `tests/node/test_job_loading.py` covers the pacing; the burst is a benchmark | [lease-timeout](../design/lease-timeout.md) | 600 members and three nodes on four cores finished without a retry warning. |
| K4 | A busy coordinator lost its lease, and the merge restarted | Partly fixed | `tests/node/test_executor_equivalence.py::test_successor_finishes_an_interrupted_merge_with_the_same_result` | [k4-takeover-restarts-merge](k4-takeover-restarts-merge.md) | A successor resumes the merge. A holder that does not renew for 4 s still loses the lease, by design. |
| K5 | The memory estimate was too low | Fixed | `tests/node/test_merge_memory.py::test_update_is_refused_if_factors_of_its_rank_would_exceed_the_memory`<br>`tests/test_system.py::test_memory_high_counts_as_a_limit`<br>`tests/node/test_merge_memory.py::test_creation_is_refused_if_the_nodes_of_one_machine_together_exceed_its_memory` | [k5-memory-estimate](k5-memory-estimate.md), [nodes-share-machine-memory](nodes-share-machine-memory.md) | |
| K6 | A node paused in a SQLite commit blocks all writes | A limit | `tests/metadata/test_paused_writer.py::test_process_that_is_paused_in_a_commit_delays_only_writes` | None | Only its holder releases SQLite's write lock. A separate writer process could be paused just the same. etcd avoids the problem. |
| K7 | Unbounded metadata; simultaneous defragmentation | Fixed | `tests/cluster/test_etcd_quota.py::test_voter_that_is_slow_to_answer_still_counts_as_defragmenting`<br>`tests/metadata/test_growth.py::test_only_the_current_spec_is_stored_whole` | [k7-metadata-growth](k7-metadata-growth.md) | Manifests, receipts, tombstones, reports and the audit log stay. |
| K8 | `finish_round` read streams without a limit | Fixed | `tests/torch/test_member_streams.py::test_endless_stream_counts_the_samples_that_were_trained_on`<br>`tests/torch/test_member_streams.py::test_sorted_stream_is_covered_by_reads_that_do_not_depend_on_its_length` | [k8-endless-stream](k8-endless-stream.md) | |
| K9 | Raw exceptions and late refusals | Fixed | `tests/torch/test_optimizer_wrappers.py::test_optimizer_with_copies_of_the_weights_keeps_the_whole_correction`<br>`tests/torch/test_member_stacks.py::test_trainer_with_bf16_and_lora_resumes_and_saves_the_catalog`<br>`tests/cli/test_user_files.py::test_an_initial_model_may_be_a_checkpoint_directory`<br>`tests/formats/test_class_list.py::test_oversized_file_is_refused_before_it_is_decoded` | [k9-raw-exceptions](k9-raw-exceptions.md) | |
| K10 | A resumed round had a wrong correction or base | Fixed | `tests/torch/test_member_checkpoints.py::test_restarts_give_the_uninterrupted_update_and_correction`<br>`tests/torch/test_member_checkpoints.py::test_unfinished_round_keeps_its_base_until_a_restart` | [k10-resumed-round](k10-resumed-round.md) | The rounding of 16-bit parameters is a [separate bug](bfloat16-resumption.md). |
| K11 | The untrained version 0 counted as approved | Fixed | `tests/api/test_version_status.py::test_initial_model_is_approved_only_if_it_wins_a_comparison`<br>`tests/api/test_version_status.py::test_three_of_four_members_approve_versions_while_the_fourth_is_absent` | [k11-untrained-version-approved](k11-untrained-version-approved.md) | |
| K12 | Classes without training images vanished | Fixed | `tests/merge/classifier/test_accuracy.py::test_classes_without_samples_keep_their_accuracy_while_the_features_move` | [k12-untrained-classes](k12-untrained-classes.md) | A round of only a few new classes is a [separate bug](few-new-classes-misplace-old.md). |
| K13 | Better or unchanged versions were withdrawn | Fixed | `tests/torch/test_scores.py::test_default_score_of_a_cross_entropy_follows_the_ranking_and_not_the_calibration`<br>`tests/torch/test_member_status.py::test_training_outlasts_an_outage_and_ends_when_its_base_is_withdrawn`<br>`tests/rounds/test_score_comparison.py::test_noise_of_five_small_held_out_sets_withdraws_under_one_percent_of_unchanged_models` | [k13-loss-score-withdrawals](k13-loss-score-withdrawals.md) | Noise still withdraws up to 0.6% of unchanged models. Any test that notices a decrease has such a rate. |
| K14 | Logit order and labels were wrong after `catalog add` | Fixed | `tests/torch/test_member_stacks.py::test_logits_follow_the_catalog_whatever_the_size_of_the_classifier`<br>`tests/torch/test_member_stacks.py::test_validation_set_with_other_class_directories_is_renumbered` | [k14-logit-order](k14-logit-order.md) | |
| K15 | Label counts were stale or from one shard | Fixed | `tests/torch/test_member_streams.py::test_prior_moves_from_the_last_rounds_counts_to_this_rounds`<br>`tests/torch/test_label_counts.py::test_counts_follow_an_endless_distributed_balancing_sampler`<br>`tests/torch/test_member_ranks.py::test_update_depends_on_neither_restarts_nor_the_rank_count`<br>`tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it` | [k15-stale-label-counts](k15-stale-label-counts.md), [shards-taken-for-copies](shards-taken-for-copies.md) | The member [declares its sharding](../design/declared-sharding.md). |
| K16 | A two-step optimizer lost its hooks | Fixed | `tests/torch/test_optimizer_wrappers.py::test_two_step_optimizer_is_clipped` | [k16-two-step-optimizer](k16-two-step-optimizer.md) | |
| K17 | Long training was rejected, and accidents passed | Fixed | `tests/torch/test_training_lengths.py::test_member_with_ten_times_the_epochs_is_merged_in_every_round`<br>`tests/merge/test_outliers.py::test_exploded_normalisation_gains_are_rejected_without_an_honest_majority`<br>`tests/merge/test_outliers.py::test_a_round_in_which_every_input_exploded_is_refused`<br>`tests/merge/test_outliers.py::test_an_unreported_high_rate_among_three_inputs_hardly_enters_the_merged_weights` | [k17-long-training-and-accidents](k17-long-training-and-accidents.md), [accident-among-three-inputs](accident-among-three-inputs.md) | [screening-evidence](../design/screening-evidence.md) |
| K18 | Huge finite statistics spoiled the model | Fixed | `tests/merge/test_outliers.py::test_exploded_statistics_are_rejected`<br>`tests/merge/test_outliers.py::test_discounted_class_means_hardly_move_the_classifier`<br>`tests/properties/test_honest_federations.py::test_a_moderately_scaled_feature_map_costs_at_most_one_point` | [k18-huge-statistics](k18-huge-statistics.md) | [screening-evidence](../design/screening-evidence.md) |
| K19 | Accuracy and confidence fell between rounds | Partly fixed | `tests/merge/classifier/test_accuracy.py::test_confidence_matches_accuracy_whatever_the_scale_of_the_base`<br>`tests/merge/classifier/test_accuracy.py::test_members_that_shrink_their_features_do_not_train_against_ever_longer_rows`<br>`tests/properties/test_absent_members.py::test_exclusive_classes_of_an_absent_member_with_few_samples_lose_at_most_five_points` | [k19-classifier-collapse](k19-classifier-collapse.md), [class-offsets](../design/class-offsets.md) | Three absences from round 2 on still cost 6 to 9 points with fewer classes than features; see [absent-classes](../design/absent-classes.md). |
| K20 | Version 1 from independent starts is poor | Fixed | `tests/merge/test_trained_networks.py::test_first_version_from_independent_starts_beats_most_members_of_a_deep_network` | [k20-independent-starts](k20-independent-starts.md) | For a spec with a backbone. |
| K21 | Spreadsheet syntax became classes or members | Partly fixed | `tests/formats/test_class_list.py::test_line_that_is_probably_no_name_is_refused`<br>`tests/cli/test_user_files.py::test_an_ambiguous_members_file_is_refused_with_its_cause`<br>`tests/end_to_end/test_unusual_documents.py::test_class_names_of_a_spec_file_are_normalized`<br>`tests/end_to_end/test_unusual_documents.py::test_title_of_a_class_file_is_refused` | [k21-malformed-names](k21-malformed-names.md) | A title above free-text names is detected only by its words or an empty line. |
| K22 | An embedding model is taken for a classifier | Fixed | `tests/torch/test_member_environment.py::test_embedding_loss_without_loss_function_is_refused_in_the_first_step` | [k22-unnormalized-embedding](k22-unnormalized-embedding.md) | `create_update` sees no loss, and cannot tell. |
| K23 | The guard used an approximate minimum | Fixed | `tests/merge/averaging/test_objective_minimum.py::test_unaligned_objective_is_the_exact_minimum` | [k23-approximate-minimum](k23-approximate-minimum.md) | |
| K24 | A task missed a temporary change of its input | Fixed | `tests/node/test_input_faults.py::test_task_never_sees_a_temporary_change_of_its_input` | [k24-task-misses-temporary-change](k24-task-misses-temporary-change.md) | |
| K25 | One wrong clock moved the cluster's time | Fixed | `tests/node/test_coordinator_faults.py::test_coordinator_that_starts_with_a_wrong_clock_keeps_the_cluster_time` | [k25-wrong-clock-is-adopted](k25-wrong-clock-is-adopted.md) | |
| K26 | The dashboard made false statements | Fixed | `tests/monitoring/test_dashboard_content.py::test_rollback_over_two_versions_replaces_their_reasons` | [k26-dashboard-statements](k26-dashboard-statements.md) | |
| K27 | A prune and a rollback lost carried updates | Fixed | `tests/torch/test_absent_classes.py::test_exclusive_class_survives_a_prune_a_withdrawal_and_two_absences` | [k27-prune-loses-carried-updates](k27-prune-loses-carried-updates.md) | Updates are no longer carried. |
| K28 | Pauses and restarts counted as crashes | Fixed | `tests/node/test_coordinator_faults.py::test_pauses_of_the_coordinator_are_no_crashes`<br>`tests/node/test_coordinator_faults.py::test_rolling_restart_delays_no_merge_and_fails_no_replay` | [k28-restarts-count-as-crashes](k28-restarts-count-as-crashes.md) | |
| K29 | A cancellation reached the next round | Fixed | `tests/cli/test_named_rounds.py::test_action_applies_only_to_the_current_round` | [k29-action-reaches-next-round](k29-action-reaches-next-round.md) | Five minutes after a round opens, a command without `--round` means that round. |
| K30 | No test pinned algorithm 2 | Fixed | `tests/merge/released/test_algorithm_2_digests.py::test_named_case_matches_the_committed_summary` | [k30-algorithm-2-digests](k30-algorithm-2-digests.md) | |
| K31 | A voter can forget its vote | Fixed | `tests/cluster/test_lost_votes.py::test_voter_that_forgot_its_vote_cannot_vote_in_the_current_term` | [k31-forgotten-vote](k31-forgotten-vote.md) | [lost-votes](../design/lost-votes.md) |
| K32 | Differences of versions revealed a member | Partly fixed | `tests/end_to_end/test_differencing.py::test_no_combination_of_downloads_reveals_more_than_a_merge_of_three`<br>`tests/merge/test_rare_changes.py::test_rows_that_fewer_than_three_inputs_changed_keep_the_base`<br>`tests/flower/test_strategy.py::test_round_with_fewer_than_three_accepted_updates_keeps_the_model`<br>The server's fit was [deleted](../design/privacy-without-server-noise.md).  | [k32-differences-reveal-members](k32-differences-reveal-members.md), [new-change-hides-repeated-tensor](new-change-hides-repeated-tensor.md) | A repeated part of a row can be revealed. |
| K33 | A recovery undid revocations and erasures | Partly fixed | `tests/recovery` | [k33-restore-undoes-revocations](k33-restore-undoes-revocations.md), [recovery-misses-an-added-node](recovery-misses-an-added-node.md) | Nodes record these decisions outside the store. A recovery misses those that only an unknown node has, and round numbers recur. |
| K34 | A retired node's certificate stayed valid | Partly fixed | `tests/cluster/test_operations.py::test_voters_are_replaced_without_losing_data`<br>`tests/cluster/test_certificate_revocation.py::test_unregistered_certificates_are_revoked_from_the_cluster_directory`<br>`tests/cluster/test_certificate_revocation.py::test_certificate_that_an_earlier_release_replaced_makes_the_revocation_incomplete`<br>`tests/cluster/test_certificate_revocation.py::test_voters_with_an_empty_store_refuse_a_retired_certificate`<br>`tests/end_to_end/test_evidence.py::test_statement_that_a_retired_node_signed_stays_valid` | [k34-retired-node-certificate](k34-retired-node-certificate.md), [k34-unknown-certificate-serials](k34-unknown-certificate-serials.md) | Revocation by serial misses unrecorded serials, an empty store and offline evidence. |
| K35 | A `complete` deletion left weights on disk | Fixed | `tests/end_to_end/test_deletion.py::test_deletion_after_a_restore_includes_the_objects_whose_records_were_lost` | [k35-incomplete-deletion](k35-incomplete-deletion.md) | An unmounted volume is a [separate bug](erasure-completes-without-the-data-volume.md). |
| K36 | A name reused under 0.1.0 inherited data | Fixed | `tests/cluster/test_conversion.py::test_holders_of_a_name_that_release_0_1_0_reused_are_separated` | [k36-reused-name-after-upgrade](k36-reused-name-after-upgrade.md) | |
| K37 | The default noise could be averaged away | Partly fixed | `tests/torch/test_noise_seed.py::test_default_noise_repeats_for_a_member_and_differs_between_members` | [k37-default-noise-seed](k37-default-noise-seed.md) | A base outside the state directory identifies no member. Seeds per user or from the images were rejected as unsafe. |
| K38 | Changing tokens had no rate limit; the browser's CA had no constraints | Fixed | `tests/api/test_rate_limits.py::test_changing_invalid_tokens_are_limited_and_valid_ones_of_that_address_are_not`<br>`tests/monitoring/test_dashboard_ca.py::test_browser_refuses_a_certificate_of_the_cluster_for_another_address` | [k38-invalid-tokens-and-browser-ca](k38-invalid-tokens-and-browser-ca.md) | |
| K39 | A backup of 0.1.0 approved a version | Fixed | `tests/cluster/test_conversion.py::test_restored_backup_of_release_0_1_0_approves_no_version` | [k39-old-backup-approves-version](k39-old-backup-approves-version.md) | |
| K40 | A withdrawal used up an exchange | Fixed | `tests/api/test_version_status.py::test_rounds_without_an_upload_do_not_count_toward_the_weekly_limit` | [k40-withdrawal-spends-exchange](k40-withdrawal-spends-exchange.md) | |
| K41 | Any rejection excused a dropped receipt | Partly fixed | `tests/end_to_end/test_evidence.py::test_only_a_rejection_of_the_same_upload_excuses_a_receipt` | [k41-any-rejection-excuses-receipt](k41-any-rejection-excuses-receipt.md) | Rejections that an earlier release recorded still name no upload. |
| K42 | Each forward pass visited all class names | Fixed | `tests/torch/test_model_isolation.py::test_isolation_visits_no_class_name` | [k42-class-names-slow-passes](k42-class-names-slow-passes.md) | |
| K43 | A restart with one of three voters down stops service | Partly fixed | `tests/cluster/test_admission_histories.py::test_two_intact_voters_start_without_the_third_only_after_its_demotion` | [k43-restart-while-voter-is-down](k43-restart-while-voter-is-down.md) | It remains until the dead voter is [demoted](../design/voter-replacement.md). |
| K44 | Voters diverged after `force-quorum` | Fixed | `tests/cluster/test_safe_return.py::test_voters_agree_after_a_forced_quorum_whose_log_lacked_the_last_commit_index` | [k44-forced-quorum-diverges](k44-forced-quorum-diverges.md) | |
| K45 | Any exit of etcd deleted its log | Fixed | `tests/cluster/test_voter_changes.py::test_voter_with_a_busy_port_keeps_its_log_and_its_membership` | [k45-etcd-exit-deletes-log](k45-etcd-exit-deletes-log.md) | |
| K46 | A stale voter list let old logs form a quorum | Fixed | `tests/cluster/test_voter_changes.py::test_logs_from_before_a_growth_wait_for_the_added_voter`<br>`tests/cluster/test_voter_changes.py::test_old_disks_with_stored_lists_of_two_wait_for_the_third_voter` | [k46-stale-voter-list](k46-stale-voter-list.md) | The limit of K47 applies. |
| K47 | Empty first voters created a second cluster | Fixed | `tests/cluster/test_voter_changes.py::test_empty_founders_wait_for_an_added_voter_and_join_its_forced_quorum`<br>`tests/cluster/test_voter_changes.py::test_added_voter_keeps_its_log_if_the_founders_have_another_history`<br>`tests/cluster/test_admission_histories.py::test_founders_that_lost_every_file_wait_for_added_voters` | [k47-second-cluster](k47-second-cluster.md) | [explicit-cluster-creation](../design/explicit-cluster-creation.md) |
| K48 | A flipped bit in etcd overwrote a version | Fixed | `tests/metadata/test_integrity.py::test_damaged_record_is_read_from_another_voter`<br>`tests/metadata/test_integrity.py::test_version_is_never_overwritten`<br>`tests/metadata/test_integrity.py::test_damaged_record_of_an_earlier_release_is_an_error` | [k48-damaged-record](k48-damaged-record.md) | Voters [compare their databases](../design/voter-consistency.md). |
| K49 | A running node answered from lost metadata | Fixed | `tests/metadata/test_integrity.py::test_slot_with_an_older_outcome_confirms_no_commit`<br>`tests/cluster/test_running_node_recovery.py::test_non_voter_serves_only_the_recovered_metadata` | [k49-stale-node](k49-stale-node.md) | |
| K50 | A recovery reused a version number | Partly fixed | `tests/cluster/test_voter_changes.py::test_survivor_does_not_start_before_force_quorum_has_finished`<br>`tests/recovery` | [k50-version-number-reused](k50-version-number-reused.md), [restore-with-clock-behind](restore-with-clock-behind.md) | Without a commit log and the record beside the backup, only the clock bounds the numbers. |
| K51 | `remove-node` destroyed the quorum | Fixed | `tests/cluster/test_node_retirement.py::test_removed_voter_votes_until_its_member_is_removed`<br>`tests/cluster/test_node_retirement.py::test_voter_without_a_vote_does_not_replace_another` | [k51-remove-node-loses-quorum](k51-remove-node-loses-quorum.md) | |
| K52 | Healthy voters did not find each other | Fixed | `tests/cluster/test_voter_changes.py::test_four_voters_recover_from_an_outage_with_stored_lists_of_three`<br>`tests/cluster/test_voter_changes.py::test_empty_founders_wait_for_an_added_voter_and_join_its_forced_quorum` | [k52-voters-cannot-find-each-other](k52-voters-cannot-find-each-other.md) | |
| K53 | A delayed request overrode a later one | Fixed | `tests/api/test_request_ids.py::test_delayed_attempt_changes_nothing_after_a_later_request` | [k53-late-requests](k53-late-requests.md) | Request ids fix it. Without one, the request gets 428. |
| K54 | A retried rejection deleted the correction | Fixed | `tests/api/test_request_ids.py::test_rejection_spares_an_upload_that_the_caller_cannot_have_meant` | [k54-repeated-rejection](k54-repeated-rejection.md) | |
| K55 | A revoked token completed its report | Fixed | `tests/api/test_request_ids.py::test_request_without_an_id_does_not_override_one_that_completed_during_its_body` | [k55-revoked-token-commits](k55-revoked-token-commits.md) | |
| K56 | Lost responses discarded tokens or left duplicates | Fixed | `tests/api/test_request_ids.py::test_repeated_call_after_a_lost_response_returns_valid_credentials`<br>`tests/api/test_request_ids.py::test_model_is_staged_once_and_deleted_with_a_federation_that_has_a_copy`<br>`tests/api/test_request_ids.py::test_repeated_action_adds_no_audit_entry_and_an_ended_round_is_not_cancelled` | [k56-lost-responses](k56-lost-responses.md) | |
| K57 | Health counted replicas that no disk had | Fixed | `tests/cluster/test_disk_health.py::test_wait_returns_only_when_two_disks_hold_every_chunk` | [k57-health-counts-missing-replicas](k57-health-counts-missing-replicas.md) | |
| K58 | One read error removed an intact replica | Fixed | `tests/storage/test_disk_faults.py::test_last_replica_is_used_again_if_its_bytes_are_intact` | [k58-transient-read-error-loses-replica](k58-transient-read-error-loses-replica.md) | |
| K59 | A missing directory stopped repair | Fixed | `tests/storage/test_disk_faults.py::test_replicas_are_repaired_after_a_directory_is_removed` | [k59-removed-directory-stops-repair](k59-removed-directory-stops-repair.md) | |
| K60 | A receipt was given for one replica | Fixed | `tests/storage/test_replica_counts.py::test_commit_replaces_a_corrupt_replica`<br>`tests/storage/test_replica_counts.py::test_commit_discards_the_answer_of_a_node_that_restarted` | [k60-receipt-with-one-replica](k60-receipt-with-one-replica.md) | |
| K61 | A download served unverified bytes | Fixed | `tests/storage/test_disk_faults.py::test_replica_that_changes_during_a_download_is_not_served` | [k61-download-serves-changed-replica](k61-download-serves-changed-replica.md) | |
| K62 | Unavailable and lost chunks were hidden | Fixed | `tests/storage/test_replica_counts.py::test_repair_onto_a_new_disk_does_not_hide_the_chunks_that_it_lacks`<br>`tests/storage/test_replica_counts.py::test_object_stays_lost_when_new_nodes_reuse_the_names_of_its_holders` | [k62-hidden-unavailable-and-lost-chunks](k62-hidden-unavailable-and-lost-chunks.md) | |
| K63 | One faulty disk blocked rounds and uploads | Fixed | `tests/storage/test_disk_faults.py::test_replica_that_cannot_be_opened_is_bypassed_and_repaired`<br>`tests/storage/test_disk_faults.py::test_blocked_read_is_hedged_and_its_replica_is_replaced`<br>`tests/node/test_input_faults.py::test_fetched_chunk_stays_in_memory_if_it_cannot_be_spilled`<br>`tests/storage/test_disk_faults.py::test_write_to_a_stalled_node_is_hedged_within_its_host` | [k63-one-faulty-disk-blocks-the-cluster](k63-one-faulty-disk-blocks-the-cluster.md) | |
| K64 | Retries and third replicas filled the disks | Fixed | `tests/storage/test_disk_space.py::test_retries_of_a_publication_complete_one_object`<br>`tests/storage/test_disk_space.py::test_full_disks_release_their_third_replicas` | [k64-retries-and-third-replicas-fill-disks](k64-retries-and-third-replicas-fill-disks.md) | |
| K65 | Buffers and upload plans exhausted memory | Fixed | `tests/storage/test_disk_faults.py::test_cancelled_writes_to_a_stalled_disk_free_their_buffers`<br>`tests/node/test_plan_cache.py::test_node_keeps_only_the_upload_plans_that_fit_its_cache` | [k65-unbounded-memory](k65-unbounded-memory.md) | |
| K66 | An incomplete backup was confirmed | Fixed | `tests/cluster/test_overlapping_backups.py::test_backups_with_one_path_keep_the_oldest_hold_until_all_have_finished`<br>`tests/cluster/test_overlapping_backups.py::test_backup_of_storage_format_1_fails_only_after_a_deletion` | [k66-finish-backup-confirms-incomplete-backup](k66-finish-backup-confirms-incomplete-backup.md) | |
| K67 | `cluster init` overwrote the CA key | Fixed | `tests/cli/test_local_files.py::test_init_keeps_the_keys_of_a_cluster_whose_other_files_were_moved` | [k67-init-overwrites-authority](k67-init-overwrites-authority.md) | |
| K68 | An invalid heartbeat or URL stopped membership | Fixed | `tests/membership/test_membership.py::test_stored_malformed_url_does_not_prevent_a_start`<br>`tests/membership/test_membership.py::test_invalid_heartbeat_does_not_end_the_monitoring_of_its_node` | [k68-malformed-node-url](k68-malformed-node-url.md), [exception-ends-membership-task](exception-ends-membership-task.md) | |
| K69 | Large pages made a backup time out | Fixed | `tests/metadata/test_integrity.py::test_no_response_holds_more_than_two_specs` | [k69-large-pages](k69-large-pages.md) | |
| K70 | A partly isolated coordinator kept the lease | Fixed | `tests/node/test_coordinator_faults.py::test_coordinator_that_is_cut_off_from_an_old_base_resigns` | [k70-coordinator-keeps-lease](k70-coordinator-keeps-lease.md) | |
| K71 | A slow store prevented a takeover | Fixed | `tests/node/test_coordinator_faults.py::test_killed_coordinator_is_replaced_although_the_store_is_slow` | [k71-slow-store-prevents-takeover](k71-slow-store-prevents-takeover.md) | |
| K72 | Five rounds accepted uploads in a week | Fixed | `tests/node/test_coordinator_faults.py::test_weekly_limit_counts_a_round_from_its_last_upload` | [k72-weekly-limit-counts-openings](k72-weekly-limit-counts-openings.md) | |
| K73 | A replacement left a round below its quorum | Fixed | `tests/api/test_rounds.py::test_replacement_joins_the_open_round_that_needs_it_for_its_quorum` | [k73-removal-strands-round](k73-removal-strands-round.md) | The unlogged rejection ended with carried updates. |
| K74 | Dead BatchNorm channels were amplified | Fixed | `tests/merge/averaging/test_degenerate_units.py::test_dead_row_does_not_inflate_the_running_variance`<br>`tests/merge/averaging/test_degenerate_units.py::test_dead_gain_gives_no_large_tensor_whichever_tensors_are_frozen` | [k74-dead-units](k74-dead-units.md) | |
| K75 | Signed zeros made the digest depend on the CPU | Fixed | `tests/merge/test_determinism.py::test_buffer_with_zeros_of_both_signs_has_one_digest_on_every_cpu_target`<br>`tests/merge/test_determinism.py::test_algorithm_2_replays_a_buffer_with_zeros_of_both_signs_on_every_cpu_target` | [k75-signed-zero-digest](k75-signed-zero-digest.md) | Fixed in algorithm 3. Changing algorithm 2 would break replays that work. |
| K76 | Untrained BatchNorm statistics spoiled version 1 | Fixed | `tests/merge/test_trained_networks.py::test_base_with_untrained_batch_norm_statistics_gives_a_good_classifier_on_raw_pixels` | [k76-untrained-batch-norm-base](k76-untrained-batch-norm-base.md) | |
| K77 | Old updates lowered accuracy and changed shared tensors | Fixed | `tests/merge/averaging/test_late_inputs.py::test_tensor_that_all_inputs_share_is_published_bit_for_bit`<br>`tests/merge/averaging/test_late_inputs.py::test_late_input_whose_base_is_missing_is_discounted_with_a_message` | [k77-identical-tensor-rebased](k77-identical-tensor-rebased.md) | |
| K78 | The model depended on a member's unit order | Fixed | `tests/merge/test_unit_order.py::test_permuted_members_give_the_same_model_and_mean_step`<br>`tests/merge/test_unit_order.py::test_both_candidates_are_scored_with_the_same_shares`<br>`tests/properties/test_honest_federations.py::test_unit_order_has_no_effect_after_strong_weight_decay_unless_it_beats_the_matching` | [k78-unit-order](k78-unit-order.md), [unit-order-far-from-base](unit-order-far-from-base.md) | The guard must keep a stored order that scores better than the matched one. |
| K79 | A bias beside a frozen weight ignored importance | Partly fixed | `tests/merge/averaging/test_objective_minimum.py::test_bias_beside_a_frozen_weight_minimizes_the_objective`<br>`tests/merge/averaging/test_objective_minimum.py::test_member_has_no_weight_in_a_row_that_it_lacks`<br>`tests/merge/averaging/test_objective_minimum.py::test_row_that_one_member_changed_keeps_the_base_and_affects_nothing` | [k79-bias-beside-frozen-weight](k79-bias-beside-frozen-weight.md), [noise-after-restore](noise-after-restore.md) | With under three contributors, privacy noise raises the objective, so both original cases still fail. |
| K80 | An empty layer failed every merge | Fixed | `tests/merge/averaging/test_degenerate_units.py::test_empty_layer_merges_with_a_permuted_input` | [k80-empty-layer](k80-empty-layer.md) | |
| K81 | Influence bounds rejected honest members | Fixed | `tests/merge/test_outliers.py::test_a_single_class_member_that_lost_the_base_to_weight_decay_keeps_its_weight`<br>`tests/merge/test_outliers.py::test_one_member_that_hardly_trained_does_not_reject_a_majority_with_strong_weight_decay`<br>`tests/merge/test_outliers.py::test_weight_decay_is_accepted_beside_one_input_with_a_base_and_a_late_one`<br>`tests/properties/test_honest_federations.py::test_the_diagonal_updates_that_learned_most_are_not_strongly_discounted` | [k81-honest-members-rejected](k81-honest-members-rejected.md), [inputs-without-a-base-set-the-median](inputs-without-a-base-set-the-median.md), [few-learners-are-discounted](few-learners-are-discounted.md) | [screening-evidence](../design/screening-evidence.md) |
| K82 | Screening rejected honest members | Fixed | `tests/merge/test_outliers.py::test_the_number_of_catalog_rows_in_an_update_discounts_nobody`<br>`tests/merge/test_outliers.py::test_members_of_every_size_keep_their_weight` | [k82-screening-rejects-honest-members](k82-screening-rejects-honest-members.md) | |
| K83 | Added members stopped all reviews | Fixed | `tests/api/test_version_status.py::test_members_without_a_score_of_the_reference_do_not_raise_the_required_count`<br>`tests/api/test_version_status.py::test_new_members_download_a_reference_that_precedes_their_first_version` | [k83-added-members-stop-reviews](k83-added-members-stop-reviews.md) | |
| K84 | The operator's actions left wrong statuses | Fixed | `tests/api/test_version_status.py::test_decrease_that_the_operator_approved_leaves_no_tolerance`<br>`tests/api/test_version_status.py::test_rollback_to_a_rollback_withdraws_the_model_that_it_abandons`<br>`tests/api/test_version_status.py::test_removal_of_the_only_member_without_a_report_completes_the_review` | [k84-operator-actions-and-reviews](k84-operator-actions-and-reviews.md) | |
| K85 | A second output was permuted | Fixed | `tests/torch/test_derive_spec.py::test_units_of_a_second_output_keep_their_order` | [k85-second-output-permuted](k85-second-output-permuted.md) | |
| K86 | `compute_loss` exhausted the loader | Fixed | `tests/torch/test_member_stacks.py::test_first_step_does_not_restart_the_loader_that_is_being_trained_on` | [k86-compute-loss-drains-loader](k86-compute-loss-drains-loader.md) | |
| K87 | A round was refused only after its training | Fixed | `tests/torch/test_member.py::test_first_update_without_an_initial_model_is_merged_two_versions_late`<br>`tests/torch/test_member_stacks.py::test_whatever_prevents_an_update_is_refused_by_the_first_step` | [k87-late-refusals](k87-late-refusals.md) | |
| K88 | Modules loaded a version as a legacy checkpoint | Fixed | `tests/torch/test_member_inputs.py::test_published_model_is_not_loaded_as_a_legacy_checkpoint` | [k88-legacy-checkpoint](k88-legacy-checkpoint.md) | |
| K89 | A prepared loader deadlocked the ranks | Fixed | `tests/torch/test_member_ranks.py::test_loaders_that_accelerate_prepared_block_no_rank` | [k89-prepared-loader-deadlock](k89-prepared-loader-deadlock.md) | |
| K90 | Outputs overwrote credentials and inputs | Fixed | `tests/cli/test_local_files.py::test_no_output_replaces_credentials_or_a_key`<br>`tests/cli/test_local_files.py::test_merge_does_not_replace_a_base_model`<br>`tests/cli/test_local_files.py::test_credentials_of_another_cluster_with_equal_names_are_kept` | [k90-outputs-overwrite-credentials](k90-outputs-overwrite-credentials.md) | |
| K91 | Local writes were not durable | Fixed | `tests/cli/test_local_files.py::test_every_file_is_synced_before_its_rename_and_its_directory_after`<br>`tests/cli/test_local_files.py::test_unwritable_evidence_fails_the_call_and_a_repetition_keeps_it`<br>`tests/cli/test_local_files.py::test_export_resumes_after_an_interrupted_write_of_its_manifest` | [k91-local-writes-not-durable](k91-local-writes-not-durable.md) | |
| K92 | `download --wait` hid a rejection | Fixed | `tests/client/test_waits.py::test_rejection_before_the_wait_is_reported_until_a_later_round_has_a_version` | [k92-wait-ignores-rejection](k92-wait-ignores-rejection.md) | |
| K93 | One descriptor prevented an export | Fixed | `tests/end_to_end/test_unusual_documents.py::test_update_with_a_base_version_and_is_base_omitted_replays_offline` | [k93-descriptor-breaks-export](k93-descriptor-breaks-export.md) | |
| K94 | Calls skipped or mixed up the version history | Fixed | `tests/client/test_state.py::test_every_call_refuses_a_cluster_below_a_version_that_any_call_reported`<br>`tests/client/test_state.py::test_running_operator_client_follows_a_recreated_federation`<br>`tests/client/test_state.py::test_state_after_a_restore` | [k94-version-history-skipped](k94-version-history-skipped.md) | |
| K95 | Waits hung or ended early | Fixed | `tests/client/test_waits.py::test_absent_member_stops_waiting_when_the_sealed_round_is_cancelled`<br>`tests/client/test_waits.py::test_wait_outlasts_an_outage_that_precedes_it`<br>`tests/client/test_waits.py::test_timed_wait_fails_over_and_polls_only_for_its_remaining_time`<br>`tests/client/test_waits.py::test_transfer_of_an_initial_model_outlasts_the_retry_timeout` | [k95-waits-hang-or-end-early](k95-waits-hang-or-end-early.md) | |
| K96 | Four smaller faults of the client | Fixed | `tests/client/test_cache.py::test_forked_child_does_not_keep_the_lock_of_a_download`<br>`tests/client/test_cache.py::test_returning_a_model_again_does_not_fail_a_merge_that_reads_it`<br>`tests/client/test_state.py::test_operator_exports_evidence_without_a_node`<br>`tests/client/test_state.py::test_credentials_of_a_reused_name_suit_every_release` | [k96-smaller-client-faults](k96-smaller-client-faults.md) | The fix caused [another bug](rotation-changes-state-directory.md). |
| K97 | Readiness and alerts were false or silent | Fixed | `tests/monitoring/test_health.py::test_readiness_needs_two_hosts_with_space_above_the_reserve`<br>`tests/monitoring/test_health.py::test_node_that_starts_without_a_quorum_serves_health_and_metrics`<br>`tests/monitoring/test_health.py::test_lease_of_a_live_node_that_is_not_eligible_is_no_coordinator`<br>`tests/api/test_version_status.py::test_five_unreviewed_versions_raise_an_alert_although_none_was_ever_approved` | [k97-false-health-and-alerts](k97-false-health-and-alerts.md) | |
| K98 | Webhook events were lost or reordered | Fixed | `tests/monitoring/test_webhooks.py::test_each_refusal_is_posted_to_the_unchanged_url`<br>`tests/monitoring/test_webhooks.py::test_restore_keeps_pending_events_and_their_order` | [k98-webhook-events](k98-webhook-events.md) | |
| K99 | Limits and status codes differed from the docs | Fixed | `tests/api/test_transfer_limits.py::test_slow_download_completes_and_a_stalled_one_is_closed`<br>`tests/api/test_transfer_limits.py::test_chunk_without_content_length_must_have_its_exact_size`<br>`tests/api/test_transfer_limits.py::test_descriptor_of_the_most_tensors_with_the_longest_names_is_accepted` | [k99-limits-and-status-codes](k99-limits-and-status-codes.md) | |
| K100 | Two intermittent tests | Fixed | `tests/monitoring/test_dashboard_content.py::test_selection_survives_a_new_federation_and_an_unknown_name_is_reported`<br>`tests/torch/test_personalization.py::test_final_fine_tuning_that_adds_held_out_errors_is_discarded` | [k100-dashboard-selection-test](k100-dashboard-selection-test.md), [k100-personalization-adds-errors](k100-personalization-adds-errors.md) | |
| K101 | Two weakened tests, old fault results, contradictory documents | Partly fixed | `tests/merge/released/test_discriminant.py::test_a_very_wide_classifier_is_solved_in_the_span_of_its_class_means`<br>`tests/history/test_faults.py::test_no_fault_breaks_a_promise` | [k101-tolerance-and-documents](k101-tolerance-and-documents.md) | The tolerance is tighter, a held burst passes its deadline again (d897148), and the fault results are newer. Deletion, restores and privacy still limit the promises, as the README lists. |

## Bugs found between e9feae8 and 5d6e97d3

Each row links its journal file, which has any further tests and the attempts.

### Fixed after 0314fa8

The commit log replaced the records behind the two bugs of restores.

| Bug | Test |
| --- | --- |
| [A member with one class, or only new classes, learns nothing](disjoint-classes-not-learned.md) | `tests/torch/test_disjoint_classes.py::test_classes_of_a_member_with_only_new_classes_are_learned`<br>`tests/torch/test_disjoint_classes.py::test_member_with_one_class_has_a_gradient` |
| [A resumed 16-bit round gives another update](bfloat16-resumption.md) | `tests/torch/test_drift_correction.py::test_restart_changes_the_correction_of_bfloat16_parameters_only_by_rounding` (intended) |
| [A voter with an empty data directory accepts a retired certificate at first](empty-revocation-list-at-start.md) | `tests/cluster/test_certificate_revocation.py::test_voter_with_an_empty_data_directory_refuses_a_retired_certificate` |
| [An etcd member whose node record an earlier release replaced is never removed](etcd-member-without-a-record.md) | `tests/cluster/test_voter_redundancy.py::test_member_whose_record_an_earlier_release_replaced_is_removed` |
| [Algorithm 3 costs the Flower example accuracy at a high learning rate](flower-example-accuracy.md) | `tests/flower/test_example_accuracy.py::test_high_learning_rate_is_as_accurate_as_with_algorithm_2` |
| [etcd writes lines that are not JSON to a voter's log](etcd-plain-text-log-lines.md) | `tests/cluster/test_logs.py::test_voter_logs_only_json_lines` |
| [The record of an abandoned restore revoked valid tokens](abandoned-restore-revokes-tokens.md) | `tests/recovery` |
| [A restore repeats the prune of the version that becomes the latest](restore-prunes-the-latest-version.md) | `tests/recovery` |
| [Uploads wait for minutes on a node whose large peer packets are dropped](uploads-with-dropped-large-packets.md) | `tests/storage/test_peer_links.py` |
| [With diagonal importance, restoring retired classes lowers the accuracy of the other classes](restored-classes-lower-accuracy.md) | `tests/torch/test_restored_classes.py::test_restoring_retired_classes_keeps_the_accuracy_of_other_classes` |

### Partly fixed

| Bug | Test |
| --- | --- |
| [Some versions are over 10 points below the plain mean of their inputs](below-the-plain-mean.md) | `tests/properties/test_honest_federations.py::test_members_with_a_single_class_match_the_plain_mean` |
| [Personalisation fitted augmented copies of its held-out samples](augmented-held-out-samples.md) | `tests/torch/test_personalization.py::test_augmented_copies_of_held_out_samples_are_not_fitted` |
| [An erasure was `complete` while `data/` or a bind mount was unmounted](erasure-completes-without-the-data-volume.md) | `tests/storage/test_chunk_store.py::test_data_volume_that_is_unmounted_after_the_start_confirms_no_deletion`<br>`tests/end_to_end/test_unmounted_volumes.py::test_complete_deletion_leaves_no_replica_on_a_volume_without_a_marker` |
| [A round of only a few new classes misplaced the others](few-new-classes-misplace-old.md) | `tests/merge/classifier/test_unstocked_classes.py::test_round_of_only_four_new_classes_keeps_the_others`<br>`tests/properties/test_honest_federations.py::test_a_round_of_only_new_classes_costs_the_others_at_most_ten_points` |
| [Each Flower run gave rare classes new noise](flower-noise-seed.md) | `tests/flower/test_strategy.py::test_noise_of_rare_classes_repeats_in_a_new_run` |
| [A late input's statistics damaged the classifier](late-statistics-misapplied.md) | `tests/merge/classifier/test_accuracy.py::test_late_input_with_few_shared_classes_keeps_what_the_base_knows_of_its_others`<br>`tests/properties/test_honest_federations.py::test_members_with_a_single_class_match_the_plain_mean` |
| [A name that was reused during an upgrade kept its old certificate valid](name-reused-during-an-upgrade.md) | None: CHANGELOG.md now requires the upgrade of all nodes first. |
| [A new change in one tensor hid a repeated change in another](new-change-hides-repeated-tensor.md) | `tests/end_to_end/test_differencing.py::test_new_changes_of_the_other_layers_do_not_hide_a_repeated_one`<br>`tests/client/test_blinding.py::test_new_change_of_some_rows_does_not_hide_the_repetition_of_the_others`<br>The server's fit was [deleted](../design/privacy-without-server-noise.md).  |
| [The noise of a repeated merge cost over 20 points](noise-after-restore.md) | `tests/properties/test_honest_federations.py::test_blinding_noise_of_a_repeated_merge_costs_a_trained_base_at_most_ten_points`<br>`tests/merge/averaging/test_objective_minimum.py::test_row_that_one_member_changed_keeps_the_base_and_affects_nothing` |
| [Nodes that were down at a seal added noise to the model](outage-at-the-seal-adds-noise.md) | The server's fit was [deleted](../design/privacy-without-server-noise.md).  |
| [A balancing sampler disabled the noise of rare classes](oversampled-class-without-noise.md) | `tests/torch/test_member_streams.py::test_augmented_copies_from_a_balancing_sampler_count_as_one_image` |
| [A `DataLoader` with its own `__iter__` hid a balancing sampler](oversampling-in-loader-subclass.md) | `tests/torch/test_member_streams.py::test_augmented_copies_from_a_balancing_sampler_count_as_one_image` |
| [A recovery does not ask a node that it has never heard of](recovery-misses-an-added-node.md) | `tests/recovery` |
| [Rescaled activations disabled the step of a repeated merge](rescaled-activations-disable-step.md) | `tests/properties/test_honest_federations.py::test_a_repeated_merge_of_an_accurate_base_keeps_its_step_if_the_activations_shrink`<br>`tests/properties/test_honest_federations.py::test_a_repeated_merge_replaces_outdated_running_statistics` |
| [A restore formed no quorum after a voter was replaced under its name](restore-after-a-voter-reused-its-name.md) | `tests/cluster/test_reused_node_names.py::test_restore_keeps_a_voter_that_reuses_a_lost_name`<br>`tests/cluster/test_restore_with_lost_voters.py::test_running_voters_with_different_lists_serve_after_one_command` |
| [A restore with `--assume-lost` formed no quorum](restore-with-assume-lost-has-no-quorum.md) | `tests/cluster/test_restore_with_lost_voters.py::test_node_that_is_no_voter_accepts_assume_lost`<br>`tests/cluster/test_restore_with_lost_voters.py::test_restart_after_the_restore_needs_no_assume_lost` |
| [A token rotation selected another state directory](rotation-changes-state-directory.md) | `tests/client/test_state.py::test_rotation_in_a_federation_of_an_earlier_release_keeps_the_id_key`<br>`tests/client/test_state.py::test_rotation_keeps_the_fields_that_select_an_earlier_sdks_state` |
| [The step of a repeated merge kept outdated BatchNorm statistics](step-keeps-outdated-statistics.md) | `tests/properties/test_honest_federations.py::test_a_repeated_merge_replaces_outdated_running_statistics` |
| [A restore that knew no earlier undo made current records look outdated](undo-unknown-to-a-restore.md) | `tests/recovery` |
| [One reordered member changed how all members were matched](unit-order-far-from-base.md) | `tests/merge/test_alignment.py::test_one_reordered_input_far_from_the_base_changes_no_match`<br>`tests/properties/test_honest_federations.py::test_unit_order_has_no_effect_after_strong_weight_decay_unless_it_beats_the_matching` |
| [Classes that nobody stocks took the samples of others](unstocked-classes-predicted.md) | `tests/merge/classifier/test_unstocked_classes.py::test_unstocked_classes_take_no_samples_from_the_stocked_ones`<br>`tests/properties/test_honest_federations.py::test_members_with_a_single_class_match_the_plain_mean` |
| [A single late input was rebased in its own unit order](single-late-input-not-aligned.md) | `tests/merge/test_unit_order.py::test_single_late_input_gives_the_same_model_in_any_unit_order`<br>`tests/merge/test_unit_order.py::test_late_input_is_rebased_onto_a_version_of_one_permuted_input` |
| [Members erased an absent member's classes in a classifier without a discriminant](averaged-classifier-rows.md) | `tests/torch/test_cosine_head.py`<br>`tests/torch/test_averaged_classifiers.py` |
| [Three members with diagonal importance lose untrained classes](diagonal-untrained-classes.md) | `tests/torch/test_untrained_classes.py::test_untrained_classes_keep_most_of_their_accuracy_with_three_members` |
| [Without a mean step, the round momentum erased untrained classes](momentum-erases-untrained-classes.md) | `tests/torch/test_recipe.py::test_without_a_mean_step_only_a_diagonal_merge_is_extrapolated`<br>`tests/flower/test_strategy.py::test_members_without_a_mean_step_extrapolate_only_a_diagonal_merge` |
| [The shrinkage lowered version 1 of models without a linear classifier](shrinkage-without-discriminant.md) | `tests/torch/test_averaged_classifiers.py` |
| [A lone node confirmed a clock that was behind](slow-clock-reaches-the-lease.md) | `tests/node/test_coordinator_faults.py::test_clock_that_reaches_the_lease_time_after_the_start_stays_unconfirmed`<br>`tests/node/test_coordinator_faults.py::test_clock_that_stood_still_during_an_outage_sets_no_past_deadline` |
| [A publication just before a loss of the metadata was not counted](unrecorded-publication-before-a-restore.md) | `tests/recovery` |
| [Training diverged when members detached the logits of absent classes](detached-logits-diverge.md) | `tests/torch/test_skewed_convergence.py` |

### Fixed

| Bug | Test |
| --- | --- |
| [A full disk made a merge take almost all memory](full-disk-merge-memory.md) | `tests/node/test_full_disk_merge.py` |
| [A resumed merge ran tasks whose condition was empty](resumed-run-ignores-empty-condition.md) | `tests/node/test_scheduler.py::test_task_with_an_empty_condition_is_not_dispatched_after_a_resumed_run_loses_a_worker` |
| [If most members hardly learn, those that do are discounted](few-learners-are-discounted.md) | `tests/properties/test_honest_federations.py::test_the_diagonal_updates_that_learned_most_are_not_strongly_discounted` |
| [A member with unfamiliar images loses its exclusive classes](label-conflict-loses-exclusive-classes.md) | `tests/properties/test_honest_federations.py::test_the_exclusive_classes_of_a_member_with_inverted_inputs_are_learned` |
| [One member with very small inputs ruins a BatchNorm model](downscaled-inputs.md) | `tests/properties/test_downscaled_inputs.py::test_one_member_with_smaller_inputs_does_not_lower_the_accuracy` |
| [An accident among three inputs kept too much weight](accident-among-three-inputs.md) | `tests/merge/test_outliers.py::test_an_accident_among_three_inputs_hardly_enters_the_merged_weights`<br>`tests/merge/test_outliers.py::test_an_unreported_high_rate_among_three_inputs_hardly_enters_the_merged_weights` |
| [A discount among three inputs exposed a member's buffers](discount-exposes-buffers.md) | `tests/merge/test_rare_changes.py::test_discounted_third_input_does_not_reveal_a_buffer`<br>`tests/merge/test_rare_changes.py::test_two_discounted_inputs_do_not_reveal_the_buffer_of_the_third` |
| [An honest diagonal update was rejected as random weights](honest-diagonal-update-rejected.md) | `tests/properties/test_honest_federations.py::test_the_only_member_with_several_classes_and_weight_decay_is_not_rejected`<br>`tests/properties/test_honest_federations.py::test_the_diagonal_updates_that_learned_most_are_not_strongly_discounted` |
| [The discount of another start depended on the inputs' order](input-order-changes-discount.md) | `tests/merge/test_outliers.py::test_only_long_training_explains_weights_that_lost_the_base`<br>`tests/merge/test_outliers.py::test_another_start_is_discounted_if_training_moves_three_base_norms` |
| [Late inputs without a base got the others rejected](inputs-without-a-base-set-the-median.md) | `tests/merge/test_outliers.py::test_late_inputs_without_a_base_do_not_make_weight_decay_a_fault`<br>`tests/merge/test_outliers.py::test_weight_decay_is_accepted_beside_one_input_with_a_base_and_a_late_one`<br>`tests/merge/test_outliers.py::test_random_weights_are_rejected_beside_only_late_inputs_without_a_base` |
| [Three kinds of honest update were rejected](rejection-needs-evidence.md) | `tests/merge/test_outliers.py::test_an_update_without_a_gain_that_moved_twenty_times_as_far_is_only_discounted`<br>`tests/properties/test_honest_federations.py::test_a_member_with_inverted_inputs_keeps_a_quarter_of_its_weight` |
| [`Member` hung on an endless loader over an indexed data set](endless-indexed-loader.md) | `tests/torch/test_member_streams.py::test_loss_function_reads_one_epoch_of_an_indexed_loader`<br>`tests/torch/test_member_streams.py::test_sample_count_ends_an_endless_loader_subclass_in_create_update` |
| [A functional collective deadlocked `start_round`](functional-collective-deadlocks.md) | `tests/torch/test_member_collectives.py::test_functional_collectives_on_first_rank_are_refused`<br>`tests/torch/test_member_collectives.py::test_overload_of_a_collective_on_an_isolated_rank_is_refused` |
| [Reordered copies with left padding counted as shards](left-padded-copies-count-as-shards.md) | `tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it` |
| [Several ranks counted the data once per rank, or only rank 0's shard](ranks-count-copies-or-one-shard.md) | `tests/torch/test_member_shards.py::test_update_counts_each_sample_of_two_ranks_once`<br>`tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it` |
| [Copies in another order counted as shards](reordered-copies-get-no-noise.md) | `tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it` |
| [The drift correction counted steps that early stopping had undone](restored-weights-keep-later-steps.md) | `tests/torch/test_member_restored_weights.py::test_steps_after_the_restored_weights_do_not_count` |
| [Disjoint shards counted as one rank's](shards-taken-for-copies.md) | `tests/torch/test_member_shards.py::test_loaders_beyond_the_read_limit_count_each_sample_once`<br>`tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it` |
| [A batch of only unreadable samples ended `finish_round`](batch-of-unreadable-samples.md) | `tests/torch/test_short_batches.py::test_round_completes_if_the_sample_that_drop_last_omits_is_none`<br>`tests/torch/test_short_batches.py::test_update_skips_a_batch_whose_inputs_are_all_none` |
| [A BatchNorm without running statistics got batches of one class](batch-norm-class-order.md) | `tests/torch/test_batch_statistics.py::test_personalized_accuracy_does_not_depend_on_the_dataset_order`<br>`tests/torch/test_batch_statistics.py::test_rare_class_mean_does_not_depend_on_the_importance_sample_count` |
| [A BatchNorm without running statistics got a batch of one sample](batch-norm-single-sample.md) | `tests/torch/test_short_batches.py::test_personalization_without_running_statistics_accepts_a_remainder_of_one_sample`<br>`tests/torch/test_short_batches.py::test_personalization_without_running_statistics_accepts_one_held_out_sample` |
| [The comparison of ranks gave `collate_fn` a short batch](short-batch-in-rank-comparison.md) | `tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it`<br>`tests/torch/test_member_shards.py::test_round_on_one_rank_completes_if_collate_fn_requires_full_batches` |
| [An unused generator made copies count as shards](unused-generator-shifts-seeds.md) | `tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it` |
| [A `PeftModel` was called without `token_type_ids`](wrapper-drops-keyword-argument.md) | `tests/torch/test_member_arguments.py::test_dictionary_batch_reaches_a_wrapped_model_through_kwargs`<br>`tests/torch/test_member_arguments.py::test_argument_of_the_loop_that_changes_only_later_batches_is_refused` |
| [Integer `classes` in another order were no longer renumbered](integer-classes-not-renumbered.md) | `tests/torch/test_member_stacks.py::test_integer_classes_are_renumbered_unless_they_are_the_labels` |
| [Rounding to 16 bits distorted the mean step and removed privacy noise](16-bit-rounding-of-changes.md) | `tests/merge/test_16_bit_changes.py::test_a_reduced_step_does_not_change_the_mean_step` |
| [Abandoned long polls blocked their member](abandoned-long-polls.md) | `tests/api/test_rate_limits.py::test_abandoned_long_polls_do_not_count_as_in_progress` |
| [An absent member blocked the first review](absent-member-blocks-first-review.md) | `tests/api/test_version_status.py::test_members_that_do_not_report_delay_the_first_review_only_until_the_seal` |
| [Members that had not joined a round blocked a withdrawal](added-members-block-a-verdict.md) | `tests/api/test_version_status.py::test_members_that_were_in_no_merged_round_do_not_raise_the_required_count` |
| [A starting voter exited with `Address already in use`](api-port-in-use-at-start.md) | `tests/api/test_port_release.py::test_port_is_free_although_a_copy_of_the_closed_listener_exists` |
| [A restore with a minority of the voters exited with `unknown_voter`](assume-lost-without-a-revocation-record.md) | `tests/cluster/test_restore_with_lost_voters.py::test_node_without_known_voters_accepts_unlisted_lost_voters` |
| [A version stayed the best one without the classifier with which it won](best-version-without-its-refit.md) | `tests/recovery` |
| [A loss cached an emulated `all_reduce`](cached-emulated-all-reduce.md) | `tests/torch/test_member_collectives.py::test_all_reduce_in_loss_function_is_refused_before_its_result_is_cached` |
| [A checkpoint after a failed `finish_round` lacked the round's progress](checkpoint-after-failed-save.md) | `tests/torch/test_member_failed_save.py::test_checkpoint_after_a_failed_save_holds_the_progress` |
| [A classifier with two names failed `finish_round`](classifier-with-two-names.md) | `tests/torch/test_member_aliases.py::test_round_publishes_if_the_classifier_has_two_names` |
| [One clock that was ahead expired a backup's hold](clock-ahead-expires-hold.md) | `tests/cluster/test_overlapping_backups.py::test_hold_outlasts_a_clock_that_is_ahead_by_a_supported_skew` |
| [A closed standard output gave a traceback](closed-standard-stream.md) | `tests/cli/test_frame.py::test_closed_standard_stream_discards_its_output` |
| [A collective operation in `loss_function` deadlocked the ranks](collective-in-loss-function-deadlocks.md) | `tests/torch/test_member_collectives.py::test_round_completes_if_a_loss_of_transformers_calls_all_reduce` |
| [`is_revocation_complete` was true although an earlier certificate opened etcd](complete-revocation-after-a-deleted-bundle.md) | `tests/cluster/test_reused_node_names.py::test_revocation_is_incomplete_if_the_retired_bundle_was_deleted` |
| [Concurrent calls were refused although they did not conflict](concurrent-calls-refused.md) | `tests/api/test_request_ids.py::test_overtaken_commands_succeed_unless_they_conflict` |
| [A corrupt replica was counted before it was moved](corrupt-replica-counted-early.md) | `tests/storage/test_repair.py::test_the_scrub_replaces_a_corrupt_replica_that_nobody_reads` |
| [A kill inside `finish_round` changed the resumed round](crash-replaces-drift-state.md) | `tests/torch/test_member_checkpoints.py::test_crash_while_the_update_is_saved_gives_the_uninterrupted_state` |
| [`curl_member.sh` wrote a withdrawn model without a warning](curl-member-withdrawn-version.md) | `tests/end_to_end/test_examples.py::test_curl_member_warns_about_a_withdrawn_version` |
| [`curl_member.sh` failed on credentials with CR line endings](curl-member-carriage-returns.md) | `tests/end_to_end/test_examples.py::test_curl_member_takes_part_in_a_round` |
| [A recovery ignored a current revocation record](current-record-ignored-after-undo.md) | `tests/recovery` |
| [Copying a batch failed for some batch classes](custom-batch-copies.md) | `tests/torch/test_member_arguments.py::test_batch_with_custom_construction_or_attribute_access_is_copied` |
| [A flipped bit in a record's checksum was not detected](damaged-checksum-is-not-detected.md) | `tests/metadata/test_integrity.py::test_no_flipped_bit_changes_a_record_and_earlier_releases_stay_compatible` |
| [One damaged file defeated every `evidence export`](damaged-evidence-file.md) | `tests/end_to_end/test_evidence.py::test_export_replaces_a_damaged_manifest_and_omits_a_damaged_receipt` |
| [A damaged state file kept a node from starting](damaged-state-file-stops-node.md) | `tests/cluster/test_voter_changes.py::test_voters_with_damaged_lists_wait_for_the_added_voter` |
| [A damaged update without a receipt was dropped silently](damaged-update-dropped-silently.md) | `tests/torch/test_member.py::test_damaged_update_without_a_receipt_is_reported` |
| [A deletion was `complete` while `data/chunks` linked into an unmounted volume](deletion-behind-a-dangling-link.md) | `tests/storage/test_chunk_store.py::test_link_into_an_unmounted_volume_confirms_no_deletion` |
| [The deletion of a federation with 200 versions never finished](deletion-exceeds-transaction-limit.md) | `tests/rounds/test_purging.py::test_federation_with_many_versions_and_side_outputs_is_purged` |
| [`load_version` failed on a machine without training samples](deployment-without-samples.md) | `tests/torch/test_member_stacks.py::test_load_version_needs_neither_training_samples_nor_counts` |
| [A discount among three inputs exposed a member's change](discount-exposes-change.md) | `tests/merge/test_rare_changes.py::test_discounted_third_input_reveals_no_more_than_one_of_the_least_size_weight` |
| [A voter whose data disk returned EIO answered 500](disk-error-answers-500.md) | `tests/node/test_disk_errors.py::test_disk_error_in_a_handler_is_retryable` |
| [A temporary fault of its disks deleted an intact input](disk-fault-rejects-intact-input.md) | `tests/node/test_coordinator_faults.py::test_intact_input_outlasts_a_fault_of_all_its_disks` |
| [A few distant classes erased the classes without samples](distant-classes-erase-absent-ones.md) | `tests/merge/classifier/test_unstocked_classes.py::test_distant_classes_do_not_make_the_others_count_as_new` |
| [Distant classes inflated the weight of the trained rows](distant-classes-inflate-trained-rows.md) | `tests/merge/classifier/test_unstocked_classes.py::test_distant_classes_in_many_directions_keep_the_others_accurate` |
| [Two restores undid a part of an erasure by release e9feae8](earlier-erasure-undone-by-two-restores.md) | `tests/recovery` |
| [The order of reports decided whether version 1 was compared](early-report-skips-comparison.md) | `tests/api/test_version_status.py::test_comparison_with_the_initial_model_does_not_depend_on_the_report_order` |
| [A backup of an empty store replaced the last good one](empty-store-replaces-backup.md) | `tests/recovery/test_empty_store.py::test_empty_store_fires_an_alert_and_is_not_backed_up_until_a_restore` |
| [A restore accepted a revoked certificate after the nodes had run on an empty store](empty-store-resets-node-generation.md) | `tests/recovery` |
| [An erasure was `complete` while a node's replicas were on an unmounted volume](erasure-completes-on-an-unmounted-volume.md) | `tests/storage/test_chunk_store.py::test_unmounted_volume_confirms_no_deletion_and_no_write` |
| [Erasing a replaced member left a round fewer members than its quorum](erasure-strands-round.md) | `tests/api/test_rounds.py::test_replacement_joins_the_open_round_when_its_predecessor_is_erased` |
| [A burst of commits timed out on an overloaded machine](etcd-handshake-overload.md) | `tests/metadata/test_etcd_faults.py::test_burst_of_calls_starts_few_handshakes_with_a_slow_voter` |
| [The webhook events of a rollback arrived in random order](events-of-one-transaction-reordered.md) | `tests/monitoring/test_webhooks.py::test_events_of_one_transaction_arrive_in_order` |
| [One exception ended a node's monitoring of a peer](exception-ends-membership-task.md) | `tests/membership/test_membership.py::test_invalid_heartbeat_does_not_end_the_monitoring_of_its_node` |
| [`finish-backup` confirmed an expired backup that finished last](expired-backup-finishes-last.md) | `tests/cluster/test_overlapping_backups.py::test_hold_of_a_later_backup_does_not_confirm_an_expired_one` |
| [An export during a prune failed with `object_deleted`](export-during-prune.md) | `tests/api/test_rounds.py::test_download_that_a_prune_overtakes_reports_the_prune` |
| [The temporary file of a failed write outlived an erasure](failed-write-outlives-an-erasure.md) | `tests/storage/test_chunk_store.py::test_deletion_includes_the_temporary_file_of_a_failed_write` |
| [One failing deletion blocked all later ones](failing-deletion-blocks-others.md) | `tests/rounds/test_purging.py::test_failing_deletion_does_not_block_a_later_one` |
| [A paused etcd member on a live node raised no alert](failing-voter-raises-no-alert.md) | `tests/monitoring/test_health.py::test_paused_etcd_member_of_a_live_node_raises_an_alert` |
| [`revocations_known_until` was too recent](false-revocation-time.md) | `tests/recovery` |
| [The first step did not check the loop's arguments](first-step-skips-argument-check.md) | `tests/torch/test_member_arguments.py::test_argument_that_only_the_loop_or_the_loader_has_is_refused_before_the_first_step` |
| [A complete float16 checkpoint was refused](float16-checkpoint-refused.md) | `tests/torch/test_member_checkpoints.py::test_16_bit_checkpoint_may_round_a_parameter_to_its_starting_value` |
| [The guide's remedy for `etcd_cluster_differs` was refused](force-quorum-beside-second-cluster.md) | None; only the guide changed. |
| [Equal seeds made rejection sampling loop forever](generators-share-one-seed.md) | `tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it` |
| [A group named `classes/<another group>` got honest inputs rejected](group-name-collides-with-result-key.md) | `tests/merge/test_group_names.py::test_a_group_may_be_named_like_a_result_key_of_another_group` |
| [A call to etcd timed out in the client's own handshake queue](handshake-queue-counts-toward-timeout.md) | `tests/metadata/test_etcd_faults.py::test_call_does_not_time_out_while_the_handshake_queue_advances` |
| [`cluster nodes --wait` counted replicas that were truncated on a running node](health-counts-truncated-replicas.md) | `tests/storage/test_replica_counts.py::test_health_counts_a_file_that_is_truncated_after_its_first_check` |
| [The limit on hedges delayed failover](hedge-limit-delays-failover.md) | `tests/metadata/test_etcd_faults.py::test_queued_hedges_skip_the_voters_that_do_not_answer` |
| [Hedged calls overloaded slow voters](hedges-overload-etcd.md) | `tests/metadata/test_etcd_faults.py::test_slower_attempt_of_an_answered_call_keeps_its_connection` |
| [A backup kept an erased upload after `complete`](hold-keeps-orphan-after-complete.md) | `tests/storage/test_collection.py::test_node_confirms_no_deletion_while_a_later_hold_keeps_an_orphan` |
| [A model that normalises in place was refused or misread](in-place-normalization.md) | `tests/torch/test_member_streams.py::test_inputs_are_recorded_before_the_model_normalizes_them_in_place` |
| [The untrained initial model was served as approved](initial-model-approved-without-its-refit.md) | `tests/end_to_end/test_refit_approvals.py::test_initial_model_is_approved_only_with_the_refitted_classifier_that_won` |
| [Loading a distributed checkpoint could reset the round's progress](initialization-step-resets-progress.md) | `tests/torch/test_member_restored_weights.py::test_step_that_initializes_the_optimizer_does_not_reset_the_progress` |
| [`declare-lost` deleted an upload of which a live node had a replica](input-lost-despite-intact-replica.md) | `tests/cluster/test_disk_health.py::test_input_with_only_unrecorded_replicas_is_merged` |
| [A voter with an unreadable revocation list answered 500](internal-disk-error-answers-500.md) | `tests/node/test_disk_errors.py::test_disk_error_in_an_internal_handler_is_retryable` |
| [An interrupted second restore skipped an erasure](interrupted-restore-skips-erasure.md) | `tests/recovery` |
| [A node that reached no peer overrode the time of the lease](isolated-node-overrides-lease-time.md) | `tests/node/test_coordinator_faults.py::test_node_that_reaches_no_peer_follows_the_time_of_the_lease` |
| [Optimizer steps stalled or deadlocked under `DistributedDataParallel.join`](join-step-collectives.md) | `tests/torch/test_member_join.py::test_round_resumes_although_one_rank_has_no_remaining_batch` |
| [Under `DistributedDataParallel.join`, an update reported only the steps of rank 0](join-step-count.md) | `tests/torch/test_member_join.py::test_counts_and_update_include_every_step_whichever_rank_has_the_short_shard` |
| [The label probe gave `collate_fn` a short batch](label-probe-batch-size.md) | `tests/torch/test_label_counts.py::test_probe_of_exposed_labels_loads_only_full_batches` |
| [The label probe repeated an index within a batch](label-probe-repeats-an-index.md) | `tests/torch/test_label_counts.py::test_probe_of_exposed_labels_has_strictly_increasing_indices_in_each_batch` |
| [A late update had wrong BatchNorm statistics](late-batch-norm-statistics.md) | `tests/torch/test_member.py::test_late_update_has_the_batch_norm_statistics_of_its_own_weights` |
| [The only late input was its own typical size](late-input-is-its-own-reference.md) | `tests/merge/test_outliers.py::test_scaled_weights_of_the_only_late_input_are_compared_with_those_of_the_round` |
| [One current input among late ones ruined the classifier](late-majority-classifier.md) | `tests/merge/test_trained_networks.py::test_current_inputs_among_late_ones_do_not_lower_the_accuracy` |
| [An etcd leader that committed nothing stopped the cluster](leader-commits-nothing.md) | `tests/cluster/test_leader_watchdog.py::test_leader_that_commits_nothing_is_replaced_without_a_restart` |
| [`load_version` dropped the refitted classifier of a given version](load-version-drops-refit.md) | `tests/torch/test_best_version.py::test_given_version_is_loaded_with_its_refitted_classifier` |
| [`load_version` required training samples](load-version-empty-loader.md) | `tests/torch/test_member_streams.py::test_load_version_reports_without_training_samples_if_the_counts_are_given` |
| [`load_version` ended the refusal after a destroyed process group](load-version-ends-the-rank-check.md) | `tests/torch/test_member_ranks.py::test_load_version_does_not_end_the_refusal_after_the_process_group_is_destroyed` |
| [`load_version` skipped the check of the validation inputs](load-version-input-check.md) | `tests/torch/test_member_streams.py::test_load_version_checks_the_validation_inputs_although_the_counts_are_given` |
| [`load_version` failed if only some ranks had an empty loader](load-version-with-one-empty-loader.md) | `tests/torch/test_member_ranks.py::test_load_version_blocks_no_rank_if_only_one_loader_is_empty` |
| [Reading a `DataLoader` subclass by index broke several subclasses](loader-subclass-copies.md) | `tests/torch/test_member_streams.py::test_loader_subclass_with_a_sampler_gives_statistics_of_every_class` |
| [A `DataLoader` subclass that skips batches lost classes](loader-subclass-filters-batches.md) | `tests/torch/test_member_streams.py::test_loader_subclass_that_filters_batches_gives_statistics_of_every_class` |
| [A damaged `versions.json` ended a pending update](local-error-taken-for-rejection.md) | `tests/torch/test_member.py::test_local_error_keeps_an_unsent_update_and_its_correction` |
| [Every recovery repeated a lost deletion](lost-deletion-repeats-forever.md) | `tests/recovery` |
| [`lost_federations` repeated earlier losses and names](lost-federations-reported-again.md) | `tests/recovery` |
| [Updates of `Member` lacked `training/scales_logits`](member-lacked-scales-logits.md) | `tests/torch/test_member_logit_scale.py::test_update_scales_logits_only_if_the_training_used_compute_loss` |
| [The memory estimate omitted the blinding noise](memory-estimate-omits-noise.md) | `tests/merge/test_withheld_row_memory.py::test_peak_of_a_withheld_layer_is_within_the_task_estimate` |
| [`merge_failing` ended at each change of coordinator](merge-error-lost-at-takeover.md) | `tests/node/test_coordinator_faults.py::test_successor_reports_the_last_error_until_its_own_merge_ends` |
| [A mixture of SDKs spoiled the classifier](mixed-sdks-classifier.md) | `tests/merge/test_trained_networks.py::test_no_mixture_of_sdks_is_worse_than_the_earlier_sdk_alone` |
| [One mixup batch deleted all recorded samples](mixup-deletes-samples.md) | `tests/torch/test_member_streams.py::test_one_mixed_batch_keeps_the_other_samples` |
| [The round momentum continued the restoration of a retired class](momentum-after-a-restored-class.md) | `tests/torch/test_recipe.py::test_extrapolation_keeps_the_rows_of_a_classifier_with_class_names` |
| [The round momentum corrupted a frozen weight](momentum-with-folded-adapter.md) | `tests/torch/test_model_isolation.py::test_round_momentum_keeps_the_frozen_weight_of_an_adapter_that_is_folded` |
| [The copy of a named tuple lacked its instance attributes](named-tuple-copy-lacks-attributes.md) | `tests/torch/test_member_arguments.py::test_copy_of_a_named_tuple_has_its_instance_attributes` |
| [A round of honest updates failed with `merge_overflow`](nearly-equal-class-means.md) | `tests/properties/test_honest_federations.py::test_a_base_with_nearly_constant_features_gives_a_finite_classifier` |
| [`replace-authority` abandoned a member's saved update](new-authority-abandons-update.md) | `tests/torch/test_member_checkpoints.py::test_saved_update_is_uploaded_with_the_credentials_of_a_new_authority` |
| [A round of mostly new classes erased those without samples](new-classes-erase-old.md) | `tests/merge/classifier/test_unstocked_classes.py::test_round_of_mostly_new_classes_learns_them_and_keeps_the_others` |
| [Nodes on one machine each counted all of its memory](nodes-share-machine-memory.md) | `tests/node/test_merge_memory.py::test_creation_is_refused_if_the_nodes_of_one_machine_together_exceed_its_memory` |
| [A merge that replaced several pruned merges got no noise](noise-after-several-pruned-merges.md) | The server's fit was [deleted](../design/privacy-without-server-noise.md).  |
| [A repeated merge got no noise if its changes were not sampled](noise-for-unsampled-changes.md) | The server's fit was [deleted](../design/privacy-without-server-noise.md).  |
| [The noise of a repeated merge ignored a classifier with named classes](noise-ignores-named-rows.md) | `tests/end_to_end/test_differencing.py::test_named_classifier_rows_decide_the_noise_in_any_row_order` |
| [Shards of one-hot features counted as copies](one-hot-shards-count-as-copies.md) | `tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it` |
| [OpenSSL refused nodes with IPv4 addresses under `dashboard-ca.crt`](openssl-refuses-dashboard-ca.md) | `tests/cluster/test_provisioning.py::test_openssl_accepts_each_node_under_the_dashboard_ca` |
| [An erasure after a restore was complete one pass too early](orphan-outlives-complete.md) | `tests/storage/test_collection.py::test_orphan_whose_tombstone_a_peer_writes_meanwhile_is_deleted_in_the_same_pass` |
| [A request to a starting node could hang for 120 s](orphaned-connection-at-start.md) | `tests/api/test_listener_closing.py::test_closing_ends_connections_at_every_stage_of_their_admission` |
| [A recovery repeated a deletion that a restore had undone](outdated-record-repeats-undone-deletion.md) | `tests/recovery` |
| [A download replaced an update file](output-replaces-update.md) | `tests/cli/test_local_files.py::test_only_an_update_replaces_an_update` |
| [Outputs replaced a node's or a client's own files](outputs-replace-node-and-client-state.md) | `tests/cli/test_local_files.py::test_backup_replaces_no_file_of_its_node` |
| [Short epochs hid a balancing sampler](oversampling-with-short-epochs.md) | `tests/torch/test_member_streams.py::test_augmented_copies_from_a_balancing_sampler_count_as_one_image` |
| [Personalisation fitted held-out samples that had another padding](padded-held-out-samples.md) | `tests/torch/test_personalization.py::test_held_out_samples_with_another_padding_are_not_fitted` |
| [A partially loaded checkpoint was uploaded as a whole round](partially-loaded-checkpoint.md) | `tests/torch/test_member_checkpoints.py::test_partially_loaded_model_checkpoint_is_refused` |
| [Each rank personalised another model after `destroy_process_group()`](personalization-after-destroyed-group.md) | `tests/torch/test_member_ranks.py::test_calls_that_need_all_ranks_are_refused_after_the_process_group_is_destroyed` |
| [Personalisation favoured newly retired classes](personalization-after-retirement.md) | `tests/torch/test_personalization.py::test_class_that_was_retired_after_the_version_is_not_predicted` |
| [Personalisation fitted only the shard of rank 0](personalization-on-one-shard.md) | `tests/torch/test_member_ranks.py::test_personalization_fits_the_classes_of_every_rank` |
| [A prepared stream counted once per rank](prepared-stream-weight.md) | `tests/torch/test_member_ranks.py::test_loaders_that_accelerate_prepared_block_no_rank` |
| [`start_round` hung on an endless loader that skips short batches](probe-of-endless-filtering-loader.md) | `tests/torch/test_member_streams.py::test_probe_of_an_endless_loader_that_skips_single_samples_terminates` |
| [A process group that started after `start_round` lost the round](process-group-after-start-round.md) | `tests/torch/test_member_ranks.py::test_process_group_that_starts_after_start_round_is_refused_before_training` |
| [After `end_training()`, each rank uploaded its own update](process-group-destroyed-before-finish-round.md) | `tests/torch/test_member_ranks.py::test_finish_round_is_refused_after_the_process_group_is_destroyed` |
| [A repeated `prometheus-config` needed permission to change owners](prometheus-config-needs-root.md) | `tests/cli/test_local_files.py::test_repeated_prometheus_config_needs_no_permission_to_chown` |
| [A repeated `prometheus-config` locked Prometheus out](prometheus-config-resets-owner.md) | `tests/cli/test_local_files.py::test_repeated_prometheus_config_keeps_the_owner_and_the_mode` |
| [A hanging read of one replica stalled a sealed round for ever](queue-behind-hung-tasks.md) | `tests/node/test_scheduler.py::test_tasks_that_are_queued_only_on_a_stalled_worker_run_elsewhere` |
| [A data set with ragged `labels` or `targets` failed in `start_round`](ragged-targets-attribute.md) | `tests/torch/test_label_counts.py::test_targets_that_numpy_cannot_convert_are_ignored` |
| [With `loss_function`, mostly zero targets were refused as labels](rare-targets-taken-for-labels.md) | `tests/torch/test_label_counts.py::test_targets_of_a_loss_function_are_no_labels` |
| [`/v1/ready` answered 200 although the disks refused uploads](ready-without-writable-disks.md) | `tests/monitoring/test_health.py::test_readiness_needs_two_hosts_whose_writes_succeed` |
| [Recorded samples took keyword arguments by position](recorded-keywords-by-position.md) | `tests/torch/test_member_arguments.py::test_recorded_keyword_arguments_are_matched_by_name` |
| [Recorded samples filled a small disk](recorded-samples-fill-disk.md) | `tests/torch/test_member_streams.py::test_one_sample_of_each_of_many_classes_does_not_fill_the_disk` |
| [One rejection ended the use of SDK 0.1.0](rejection-breaks-first-sdk.md) | `tests/api/test_rounds.py::test_manifest_with_a_rejection_keeps_the_format_of_the_first_sdk` |
| [`round reject` could reject the upload of the next round](rejection-reaches-next-round.md) | `tests/cli/test_named_rounds.py::test_action_applies_only_to_the_current_round` |
| [A restore extended an earlier release's erasure to a later holder](released-erasure-covers-later-holder.md) | `tests/recovery` |
| [A member's removal was reported as a restore](removal-reported-as-restore.md) | `tests/client/test_waits.py::test_error_for_an_upload_before_the_members_removal_names_that_cause` |
| [A delayed catalog change overrode a later one](renewed-catalog-change.md) | `tests/api/test_request_ids.py::test_catalog_call_in_progress_does_not_override_a_later_command` |
| [A superseded small upload raised `CancelledError`](renewed-upload-is-cancelled.md) | `tests/api/test_request_ids.py::test_upload_continues_after_another_one_has_started` |
| [A live node that could not repair kept its share of the objects](repair-has-no-takeover.md) | `tests/storage/test_repair_takeover.py::test_last_node_in_rank_repairs_if_the_others_cannot_reach_the_store` |
| [A repeated list option kept only its last value](repeated-list-option.md) | `tests/cli/test_list_options.py::test_repeated_members_option_creates_every_member` |
| [A repeated merge waited for an old base that it had omitted](repeated-merge-waits-for-an-omitted-base.md) | The server's fit was [deleted](../design/privacy-without-server-noise.md).  |
| [A repeated recovery rolled back twice](repeated-recovery-rolls-back-twice.md) | `tests/recovery` |
| [A repeated upload wrote its rejection into the next round](repeated-upload-adds-rejection.md) | `tests/api/test_request_ids.py::test_repeated_upload_adds_no_rejection_to_the_next_round` |
| [A replaced disk of a re-added node looked like a retired node](replaced-disk-looks-retired.md) | `tests/storage/test_replica_counts.py::test_replaced_disk_of_a_later_node_is_not_lost_in_a_record_without_generations` |
| [A restart with fewer ranks lost recorded samples](restart-with-fewer-ranks.md) | `tests/torch/test_member_streams.py::test_restart_with_fewer_ranks_uses_and_deletes_the_samples_of_the_others` |
| [A restore erased a member that nobody had erased](restore-erases-successor.md) | `tests/recovery` |
| [A restore failed after 1,030 added members](restore-exceeds-transaction-limit.md) | `tests/recovery` |
| [A restore deployed a classifier that the reports had rejected](restore-forgets-rejected-refit.md) | `tests/recovery` |
| [After a restore, a webhook got events from before its creation](restore-forgets-webhook-start.md) | `tests/monitoring/test_webhooks.py::test_restore_sends_no_event_from_before_the_webhook` |
| [A restore deployed a model that had never been the best](restore-keeps-a-cleared-best-version.md) | `tests/recovery` |
| [A restore let one round too many accept uploads](restore-of-scheduled-round-exceeds-weekly-limit.md) | `tests/node/test_coordinator_faults.py::test_weekly_limit_counts_a_lost_round_that_was_scheduled_in_the_backup` |
| [A restore returned to algorithm 2, so the next merge had no noise](restore-returns-to-an-earlier-algorithm.md) | `tests/recovery` |
| [A restore deployed a worse version](restore-reverts-best-version.md) | `tests/recovery` |
| [A restore brought back deleted weights that no record named](restore-revives-deleted-orphans.md) | `tests/recovery` |
| [A restore accepted a clock that preceded its backup](restore-with-clock-behind.md) | `tests/recovery` |
| [The voters waited for a removed voter that a backup listed](restored-voter-blocks-start.md) | `tests/cluster/test_node_retirement.py::test_start_does_not_wait_for_a_removed_voter_that_a_backup_lists` |
| [New credentials listed retired nodes](retired-endpoints-in-new-credentials.md) | `tests/cluster/test_certificate_revocation.py::test_new_credentials_omit_retired_nodes` |
| [`start_round` continued a round that `load_version` had ended](round-continues-after-load-version.md) | `tests/torch/test_member_checkpoints.py::test_start_round_does_not_continue_a_round_that_load_version_ended` |
| [The scrub was slowest on a damaged disk](scrub-pauses-on-a-damaged-disk.md) | `tests/storage/test_disk_faults.py::test_scrub_does_not_pause_after_a_corrupt_replica` |
| [The scrub slept 49 times as long as a stalled read](scrub-sleeps-after-stalled-read.md) | `tests/storage/test_disk_faults.py::test_scrub_continues_after_a_slow_read` |
| [A second `replace-authority` in one round dropped recorded samples](second-authority-drops-samples.md) | `tests/client/test_inheritance.py::test_round_that_spans_two_replaced_authorities_keeps_all_recorded_samples` |
| [A second restore undid a prune](second-restore-undoes-prune.md) | `tests/recovery` |
| [Personalisation on several ranks changed their random state](shard-selection-draws-random-numbers.md) | `tests/torch/test_member_ranks.py::test_personalization_fits_the_classes_of_every_rank` |
| [A healthy federation shared the backoff of a crashing one](shared-merge-backoff.md) | `tests/node/test_merge_attempts.py::test_merges_that_failed_twice_run_one_at_a_time` |
| [A member that uploaded without reporting prevented every approval](silent-member-blocks-approval.md) | `tests/api/test_version_status.py::test_member_that_uploads_without_reports_delays_the_first_approval_by_one_round` |
| [An input counted as lost while a node with its replica was down](silent-node-confirms-loss.md) | `tests/storage/test_replica_counts.py::test_loss_is_confirmed_only_after_every_member_has_answered` |
| [A round's only input replaced the model although it was late](single-late-input.md) | `tests/merge/averaging/test_late_inputs.py::test_only_input_of_a_round_is_rebased` |
| [On disks with slow reads, a burst of uploads never committed](slow-verification-blocks-commits.md) | `tests/storage/test_replica_counts.py::test_replicas_are_not_written_again_while_their_verification_lasts` |
| [Five nodes on a machine with 4 GB refused every federation](small-machine-refuses-every-federation.md) | `tests/node/test_merge_memory.py::test_small_model_is_merged_on_a_machine_with_800_mb_per_node` |
| [A sparsely trained tensor added noise to a repeated merge](sparse-change-adds-noise.md) | `tests/end_to_end/test_differencing.py::test_sparse_change_gets_noise_only_if_it_is_repeated` |
| [`derive_spec` failed on unusual second outputs](spec-of-unusual-outputs.md) | `tests/torch/test_derive_spec.py::test_units_of_a_second_output_keep_their_order` |
| [Spooled request bodies ignored the disk reserve](spooled-bodies-ignore-disk-reserve.md) | `tests/node/test_bodies.py::test_spooled_body_leaves_space_for_the_metadata_store` |
| [A record that was older than the backup withdrew a version](stale-record-withdraws-version.md) | `tests/recovery` |
| [One stalled disk removed every alert from the metrics](stalled-disk-hides-alerts.md) | `tests/monitoring/test_health.py::test_healthy_node_exports_alerts_while_the_disk_of_another_stalls` |
| [Nothing replaced the replicas of a node whose reads all blocked](stalled-disk-is-not-repaired.md) | `tests/storage/test_disk_faults.py::test_replicas_of_a_node_whose_reads_all_block_are_copied_to_other_nodes` |
| [One retry could block the retries of other federations](stalled-retry-blocks-others.md) | `tests/node/test_merge_attempts.py::test_retry_that_never_ends_does_not_block_another` |
| [A coordinator whose transfers stalled kept the lease](stalled-transfers-keep-the-lease.md) | `tests/node/test_stalled_transfers.py::test_coordinator_whose_transfers_stall_reports_it_and_resigns` |
| [A node used state files with a flipped bit](state-files-without-checksums.md) | `tests/metadata/test_commit_log_file.py::test_no_flipped_bit_changes_the_content_unnoticed` |
| [Statuses, version lists and round actions accepted a forked cluster](statuses-ignore-forks.md) | `tests/client/test_state.py::test_statuses_lists_and_round_actions_refuse_a_fork` |
| [A stopped fork server stalled a round](stopped-fork-server-stalls-a-round.md) | `tests/node/test_fork_timeouts.py::test_round_publishes_although_all_fork_servers_are_stopped` |
| [No update could name a stored class that is not in NFC](stored-catalog-not-in-nfc.md) | `tests/end_to_end/test_unusual_documents.py::test_update_can_name_the_classes_of_a_catalog_that_an_earlier_release_stored_in_nfd` |
| [A corrupt input was reported as `merge_failed`](task-error-loses-its-code.md) | `tests/node/test_coordinator_faults.py::test_input_that_a_task_finds_corrupt_is_the_delay_reason` |
| [A transient read error doubled a member's weight](transient-error-pads-one-rank.md) | `tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it` |
| [`cluster nodes --wait` missed one truncated replica among many](truncated-replica-among-many.md) | `tests/storage/test_chunk_store.py::test_check_compares_all_sizes_while_time_remains` |
| [Two restores removed a webhook that had replaced another](two-restores-remove-a-replaced-webhook.md) | `tests/recovery` |
| [A cluster with two voters raised no alert](two-voters-raise-no-alert.md) | `tests/cluster/test_voter_redundancy.py::test_alert_fires_while_the_cluster_has_two_voters` |
| [An approval with an unconfirmed clock disabled the limit on withdrawals](unconfirmed-clock-sets-review-time.md) | `tests/node/test_coordinator_faults.py::test_node_that_starts_alone_stores_no_approval_time` |
| [A node that started without a peer stored round times from its own clock](unconfirmed-clock-sets-round-times.md) | `tests/node/test_coordinator_faults.py::test_node_that_starts_alone_stores_no_round_time` |
| [A withdrawal with an unconfirmed clock kept `version_withdrawn` firing](unconfirmed-clock-sets-withdrawal-time.md) | `tests/node/test_coordinator_faults.py::test_node_that_starts_alone_stores_no_approval_time` |
| [A round that stalled in the choice of its noise had no `delay_reason`](noise-stall-has-no-delay-reason.md) | `tests/node/test_stalled_transfers.py::test_stall_in_a_round_after_a_rollback_is_the_delay_reason` |
| [`restore --undo-revocations` retired a live node](undo-revocations-retired-a-reused-name.md) | `tests/cluster/test_reused_node_names.py::test_restore_keeps_a_voter_that_reuses_a_lost_name` |
| [An `unpack_batch` that modified its batch normalised it twice](unpack-batch-runs-twice.md) | `tests/torch/test_member_arguments.py::test_function_that_modifies_its_batch_gives_the_update_of_a_pure_one` |
| [An upload was rejected while a stopped node had its intact replica](unrecorded-replica-counts-as-absent.md) | `tests/storage/test_replica_counts.py::test_absence_is_confirmed_only_after_every_member_has_answered` |
| [Every update of a `loralib` model was refused](untrained-adapter-spec.md) | `tests/torch/test_model_isolation.py::test_folding_adapter_has_the_same_spec_before_and_after_training` |
| [With `loss_function`, an unused string made copies count once per rank](unused-strings-distinguish-ranks.md) | `tests/torch/test_member_shards.py::test_sharding_is_required_unless_the_loader_shows_it` |
| [A full disk under standard output gave a traceback](unwritable-standard-output.md) | `tests/cli/test_frame.py::test_unwritable_standard_output_gives_no_traceback` |
| [The output check misread safetensors headers](update-check-misreads-headers.md) | `tests/cli/test_local_files.py::test_update_of_another_writer_is_not_replaced` |
| [`load_version` crashed if only some ranks had a `validation_loader`](validation-loader-on-one-rank.md) | `tests/torch/test_member_ranks.py::test_load_version_needs_a_validation_loader_on_no_more_than_one_rank` |
| [A validation set of only retired classes raised `TypeError`](validation-of-retired-classes.md) | `tests/torch/test_member_stacks.py::test_validation_loader_of_only_retired_classes_skips_the_report` |
| [After a restore, the voters waited for a voter that was removed since the backup](voters-adopt-an-unfinished-restore.md) | `tests/cluster/test_unfinished_restore.py::test_voters_ignore_the_node_records_of_an_unfinished_restore` |
| [`cluster nodes --wait` counted a replica with a flipped bit](wait-counts-flipped-replica.md) | `tests/cluster/test_disk_health.py::test_wait_replaces_a_replica_with_a_flipped_bit` |
| [`cluster nodes --wait` did not say what it waited for](wait-gives-no-cause.md) | `tests/cluster/test_disk_health.py::test_wait_reports_the_node_that_it_waits_for` |
| [`cluster nodes --wait` returned while a retired voter was an etcd member](wait-ignores-retired-member.md) | `tests/cluster/test_voter_redundancy.py::test_wait_returns_only_after_the_retired_member_is_removed` |
| [`cluster nodes --wait` called it safe to stop one of two voters](wait-ignores-voter-count.md) | `tests/cluster/test_operations.py::test_voters_are_replaced_without_losing_data` |
| [Waits missed cancelled and lost uploads](waits-miss-cancelled-and-lost-uploads.md) | `tests/client/test_waits.py::test_upload_that_a_restore_lost_is_reported_as_rejected` |
| [Withdrawing an unused version replaced the best one](withdrawal-replaces-unrelated-best.md) | `tests/api/test_version_status.py::test_withdrawal_of_a_successor_without_a_refitted_classifier_keeps_the_best_version` |
| [A coordinator sent tasks to workers with another task graph](workers-of-another-release.md) | `tests/node/test_task_graph_version.py::test_worker_refuses_the_channel_of_an_earlier_release` |
| [The drift correction was wrong after an aligned merge](drift-correction-after-alignment.md) | `tests/torch/test_member.py::test_aligned_merge_resets_the_corrections` |
| [Validation labels were renumbered although `classes` held the labels](classes-attribute-holds-labels.md) | `tests/torch/test_member_stacks.py::test_integer_classes_are_renumbered_unless_they_are_the_labels` |
| [A voter with an unreadable revocation list raised no alert](no-alert-for-unreadable-revocation-list.md) | `tests/monitoring/test_health.py::test_voter_with_an_unreadable_revocation_list_raises_an_alert` |
| [The refitted classifier omitted the classifier's aliases](refitted-classifier-omits-aliases.md) | `tests/torch/test_member_aliases.py::test_round_publishes_if_the_classifier_has_two_names` |
| [The guide's rolling restart blocked after the certificates had expired](restart-after-expired-certificates.md) | None; only the guide changed. |
| [Restoring a retired class withdrew a good version](restored-class-withdraws-a-version.md) | `tests/torch/test_member_stacks.py::test_report_ignores_a_restored_class_that_the_version_retired`<br>`tests/torch/test_member_stacks.py::test_version_that_retired_all_active_classes_gets_no_report` |
| [With uncentred inputs, version 1 was worse than every member's model](uncentered-inputs.md) | `tests/properties/test_uncentered_inputs.py` |

### Fixed in the tests

| Bug | Test |
| --- | --- |
| [The scenario checker counted one round twice](checker-counts-round-of-backup-twice.md) | `tests/scenario/test_checker.py::test_each_round_counts_once_and_the_fifth_is_a_violation` |
| [The history checker took a rejection after the seal for an early seal](checker-ignores-rejection-after-seal.md) | `tests/history/test_quorum_check.py::test_rejection_after_the_seal_excuses_its_member` |
| [The fault injector identified a corrupt replica by its inode](injector-identifies-corruption-by-inode.md) | `tests/history/test_faults.py::test_injector_identifies_a_corrupt_replica_by_content_and_not_by_inode` |
| [Tests that could fail now and then](intermittent-tests.md) | The file lists them. |
| [The injected partitions did not cover the node's etcd member](partition-omits-etcd-member.md) | `tests/history/test_faults.py::test_partition_covers_the_files_of_the_etcd_member` |
| [The scenario checker demanded more of a second merge than its inputs held](scenario-slow-second-merge.md) | `tests/scenario/test_model_checks.py::test_minimum_accuracy_of_a_deployed_version` |
| [The scenario checker reported an untrained row as a disclosure](scenario-untrained-row.md) | `tests/scenario/test_reference.py::test_only_a_trained_row_is_exposed` |

### Not a bug

| Bug | Test |
| --- | --- |
| [Refuted: a lost version's input is no copy when it is sent again](refuted-resend-taken-for-a-copy.md) | None |
| [Three delays on degraded peer links break no promise](delays-on-degraded-peer-links.md) | None |
| [An update that was saved during an outage keeps its base](update-saved-during-an-outage.md) | `tests/torch/test_member.py::test_update_that_was_saved_during_an_outage_is_rebased_by_the_cluster` |

## Leads

These were seen in e9feae8 without a reproduction, or suspected from its code. "Not examined" means that no record shows an
attempt to reproduce the lead.

| Lead | Outcome |
| --- | --- |
| Dropped large packets stop all publication | Reproduced and fixed: [stalled-transfers-keep-the-lease](stalled-transfers-keep-the-lease.md), [leader-commits-nothing](leader-commits-nothing.md). |
| A resumed coordinator of 0.1.0 does not exit during an upgrade | Not examined. |
| A deletion after K69 takes etcd to 9 GB | The purge uses [K69's smaller pages](k69-large-pages.md). No new measurement is recorded. |
| With weight decay, an absent member's classes vanish despite its carried update | Not examined as such. Updates are no longer carried; K19 has the remaining loss. |
| A single input is not aligned to its base | Reproduced, and fixed: [single-late-input-not-aligned](single-late-input-not-aligned.md). |
| A group named `classes/<another group>` causes rejections | Reproduced and fixed: [group-name-collides-with-result-key](group-name-collides-with-result-key.md). |
| Shifted labels pass in round 2 | Algorithm 3 rejects them: `tests/properties/test_honest_federations.py::test_shifted_labels_in_round_2_are_rejected`. |
| Flower accepts a round's only update, scaled by 10¹⁷ | Flower requires three updates (K32), and the merge rejects that one: `tests/properties/test_honest_federations.py::test_the_only_update_of_a_round_is_rejected_if_it_is_scaled`. |
| A training-only head has no axes in the spec | Fixed with K85, which freezes the units that it reads: `tests/torch/test_derive_spec.py::test_channels_that_a_training_only_head_flattens_keep_their_order`. |
| Drift correction ignores alignment | Reproduced and fixed: [drift-correction-after-alignment](drift-correction-after-alignment.md). |
| Personalisation adds no prior to a classifier without a bias | Not examined in a run. `fit_classifier` adds the prior to the weight of such a classifier. |
| A paused etcd member raises no alert | Reproduced and fixed: [failing-voter-raises-no-alert](failing-voter-raises-no-alert.md). |
| Abandoned long polls block their member | Reproduced and fixed: [abandoned-long-polls](abandoned-long-polls.md). |
| `If-Range` is ignored | Fixed with K99: `tests/api/test_transfer_limits.py::test_range_applies_only_if_the_validator_matches`. |
| An export's directory has mode 0755 | Fixed with K91: `tests/cli/test_local_files.py::test_every_file_is_synced_before_its_rename_and_its_directory_after`. |
| `--json` prints nothing at exit status 2 or 130 | Fixed, without a journal file: `tests/cli/test_local_files.py::test_json_document_is_printed_for_a_usage_error_and_an_interrupt`. |
| etcd writes lines that are not JSON to the node's log | Reproduced, and fixed: [etcd-plain-text-log-lines](etcd-plain-text-log-lines.md). |
| K44 may give two manifests one number | Not examined separately. K44 is fixed, and K48's fix refuses to overwrite a version. |
| A full disk may prolong K46's stale list | Not examined separately. Quorums now come from the logs, not from that list. |
| A learner that never joins blocks other voters | Fixed with K45: `tests/cluster/test_voter_changes.py::test_learner_whose_etcd_does_not_run_does_not_block_a_voter`. |
| `drain-node` counts dead nodes as hosts | Fixed with K51: `tests/cluster/test_node_retirement.py::test_drain_does_not_count_a_host_that_is_down`. |
| `declare-lost` uses one node's view | Fixed with K51: `tests/membership/test_membership.py::test_node_that_only_a_peer_reaches_counts_as_reachable`. |
| K53 also affects `webhook remove` and `declare-lost` | Fixed with K53, whose test covers both routes. |
| An update that was saved during an outage is never rebased | Not a bug: [update-saved-during-an-outage](update-saved-during-an-outage.md). |
| Replacing the CA abandons a saved update | Reproduced and fixed: [new-authority-abandons-update](new-authority-abandons-update.md). |
| Batches of large descriptors may time out | [K69's fix](k69-large-pages.md) limits a batch to 20. Its test covers only specs. |
| Spooled bodies ignore the disk reserve | Fixed: [spooled-bodies-ignore-disk-reserve](spooled-bodies-ignore-disk-reserve.md). |
| The scrub sleeps too long after a stalled read | Fixed: [scrub-sleeps-after-stalled-read](scrub-sleeps-after-stalled-read.md). |
| `prometheus-config` keeps a token file's mode | Fixed with K91: `tests/cli/test_local_files.py::test_metrics_token_is_private_in_a_file_that_was_readable`. |
| A bfloat16 MLP stops improving (0.5.0) | Not reproduced. After four rounds, bfloat16 and float32 had 86.1% and 86.3% with AdamW, and both 85.9% with SGD; one seed, with an optimum of 88%. |
| Untested: a Flower deployment | An independent test passed with four nodes, a catalog and node failures. The suite has `tests/flower/test_deployment.py::test_merge_is_more_accurate_than_fedavg`. |
| Untested: Kronecker and multi-chunk updates in a checked history | An independent history test includes both. |
| Untested: clock skew | Tested independently, which found [clock-ahead-expires-hold](clock-ahead-expires-hold.md) and [unconfirmed-clock-sets-round-times](unconfirmed-clock-sets-round-times.md). |
| Untested: etcd 3.5 and its quota | Independent history and recovery tests passed on that version; none is recorded for the quota. `make test-etcd-3.5` runs the project's tests on that version. |
| Untested: third replicas | No independent test is recorded, except K64's case. |
| Untested: the Prometheus rules | An independent test of scrapes and rule evaluation in Prometheus passed. |
