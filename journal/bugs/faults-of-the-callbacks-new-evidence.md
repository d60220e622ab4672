# Four faults of the callbacks' new rules

**Found by** an independent test of those fixes. Only the last is in 0.4.0 too.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An export after a loop over rounds had the member's rows under the catalog's names: 1% instead of 87%. | It called the `save_pretrained` that the callback had put on the model. | It calls the class's. | `test_export_after_a_loop_over_rounds_has_the_rows_of_the_catalog` |
| SIGTERM while a resumed `Trainer` skipped its stream uploaded 20 of 200 steps. | An epoch without a step counted as the end of the data. | The first epoch of a call does not. | `test_stop_while_a_resumed_job_skips_its_stream_uploads_nothing` |
| A script's own callback named `EarlyStopping` raised `KeyError`. | Callbacks were recognised by name. | The package counts too. | `test_callback_of_the_script_may_have_the_name_of_a_built_in_one` |
| A reused `Timer` ended the second round before its first step. | It kept the first round's time. | Each round resets it. | `test_reused_timer_gives_each_round_its_whole_time` |

Two more finds stay open, with expected failures: `save_pretrained` of another model than `Trainer`'s own, and a stream whose epoch exceeds `max_time`,
which was [fixed later](stream-epoch-exceeds-max-time.md).
