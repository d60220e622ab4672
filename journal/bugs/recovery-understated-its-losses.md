# A recovery understated its losses

**Found by** independent tests of recovery and retention.

| Symptom | Cause | Fix |
| --- | --- | --- |
| On the machines of a trial restore from the archive, a restore reported `is_complete`, although the archive had later versions and a member's removal. | The comparison with the archive ordered states by their epochs' numbers. | It uses the ancestry, as the archiver does. |
| After a second recovery, a waiting erasure became `complete` while the member's unattributed update stayed. | Each recovery deleted the request to delete orphans. | The request stays while a deletion is `collecting`. |
| After the restore of an older backup, the nodes deleted the only copies of recalled files. | They trusted the restored `is_offloaded`. | They release nothing while the archive is paused. |
| If the latest version was a rollback, the lost versions before it were not declared. `cluster nodes --wait` failed for good, and a rollback published one. | Only versions from the usable one on were examined. | All files and uploads are examined. |
| An approval made a lost model the best one. | Only a rollback had the `model_lost` check. | Both share it. |
| After a complete restore onto older disks, lost uploads stayed accepted, and their round stalled. | Only an incomplete recovery looked for them. | They get `input_lost`, and the report has `first_lost_round`. |
| The report named a kept and a best version although no version had a model. | The search fell back to the latest number. | Those fields are null. |
| Just after a restore, `versions` did not list a lost file. | Repair cleared `missing_indices` while one holder had not started. | A declared loss stays until a node has the chunk. |

**Cost.** A recovery reads the record of every file and upload; not measured. A cluster that has continued beside a paused, later archive gets
no complete recovery until its operator has given up that archive's changes.

**Tests.** `test_logs_of_a_trial_restore_do_not_hide_the_later_archive`, `test_pending_erasure_deletes_unattributed_objects_after_a_second_recovery`,
`test_restore_of_an_older_backup_keeps_the_recalled_objects`, `test_holder_that_has_not_started_does_not_undo_a_declared_loss` and `test_complete_restore_onto_older_disks_declares_every_loss`.
