# The drift correction counted steps that early stopping had undone

**Found by.** An independent test of the clients and connectors.

**Symptom.** With `load_best_model_at_end`, an update with the weights of step 5 reported 38 steps, and the saved correction
was off by 39%. A later version lost about 1 point.

**Cause.** The round's progress follows the optimizer's state, and only the model was restored.

**Fix.** Each step records its progress under a checksum of a few hundred weights. `finish_round` uses the progress of the last
step with the model's checksum, if there is one.

**Cost.** Each step copies those weights to the host, which waits for the device, and keeps a few hundred bytes per distinct rate.

**Open.** The checksums do not outlast a restart, and weights that are restored before further steps are not detected.

**Test.** tests/torch/test_member_restored_weights.py.
