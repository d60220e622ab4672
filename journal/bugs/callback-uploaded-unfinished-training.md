# A callback uploaded an unfinished training, or lost a finished one

**Found by** independent tests, and a reading of the code for the last two rows.

| Symptom | Cause | Fix |
| --- | --- | --- |
| SIGTERM or `max_time` spent the upload on 11 of 200 steps | Any return counted as the end | Only a step or epoch limit, the data's end, early stopping or `mark_training_finished` does |
| A stop in Lightning's last epoch would resume with nothing to do | Lightning counts the shortened epoch | The checkpoint reopens it |
| A kill after a checkpoint, or a SIGTERM's checkpoint, restarted at step 0 | `on_save` wrote the marker, late or never | The marker comes first, and `trainer_state.json` proves completeness |
| A restart after the last epoch dropped the EMA | Lightning skips `on_train_end` | The callback runs the start and end hooks |
| `fast_dev_run` discarded an unfinished round | It has no `ckpt_path` | A trial run continues the round |
| Without reliable file times, `save_total_limit` deleted the new round's checkpoints | `Trainer` then rotates by step | Earlier rounds' checkpoints go first |

**Cost.** A script with its own early stopping must call `mark_training_finished()`. `max_time` beside another limit counts for each job, since a
restored timer would stop every later one at once. The callbacks wrap more private methods: `_save_checkpoint`, `_save`, `dump_checkpoint` and `_run_stage`.

**Tests.** `tests/integrations/test_lightning_evidence.py` and `test_transformers_evidence.py`.
