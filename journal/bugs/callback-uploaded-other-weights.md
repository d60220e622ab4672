# A callback uploaded other weights than the script had trained

**Found by** independent tests, and a reading of the code for reused callbacks and schedule-free optimizers.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `load_best_model_at_end` uploaded the previous round | `Trainer` takes any directory of the best step | Only one with this training's marker counts |
| A reused `ModelCheckpoint` or EMA kept the previous round's progress | Its state outlives the `Trainer` | A new round resets it |
| The teacher was overwritten and uploaded | The first of equal submodules was taken | Training mode decides; the optimizer and the first gradients confirm it, or `fit` raises |
| `ModelPruning` rewound to random weights | It copies the layers before the round starts | They are copied again; two options are refused |
| A schedule-free optimizer's interpolated weights were uploaded | Nobody called `eval()` | The callback does, after each epoch |
| `baseline_model=model` changed in round 2 | Each round's `Member` copied it anew | It is copied once |
| A loss's class weights failed with `wrong_shape` | They are a buffer of the module | With a catalog, `unwrap_model` presents the spec's buffer instead, so the member's weights also stay private |

**Cost.** With a catalog, `start_round` and `load_version` no longer overwrite a loss's class weights, in a plain loop either.

**Tests.** `tests/integrations/test_lightning_evidence.py` and `test_transformers_evidence.py`.
