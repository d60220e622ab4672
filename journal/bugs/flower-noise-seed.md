# Each Flower run gave rare classes new noise

**Found by.** The project's records.

**Symptom.** Two runs on the same data uploaded independent noise, which the ServerApp could average.

**Cause.** The seed was in `context.state`, which lasts for one run.

**Fix.** The seed is an HMAC of the node id, under a secret file in Flower's home directory. Nodes that share that
directory thus add different noise.

**Open.** A SuperNode that gets a new node id, or loses the file, needs `noise_seed`.

**Test.** `test_noise_of_rare_classes_repeats_in_a_new_run` in tests/flower/test_strategy.py.
