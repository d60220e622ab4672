# Nodes that were down at a seal added noise to the model

**Found by** an independent test of the core cluster.

**Symptom.** Two of five nodes were down when the round after a rollback sealed. It waited for them, and then published
with a `noise_variance` of 1.5 instead of 0.

**Cause.** The choice of the noise took every failed read, also one of the metadata store, for a lost update. The merge
request made that result permanent.

**Fix.** The choice is repeated, with a `delay_reason`, after a metadata error, and while a node is down and the round's
inputs or the latest version cannot be read. Any other failed read is retried for 30 s.

**Cost.** A round waits 30 s for an update that stays unreadable. A longer outage of a replaced merge's inputs, or of a
late update, still counts as the worst case, because the round can publish without the former and without the latter's base.

**Test.** `test_outage_of_two_nodes_does_not_change_the_noise_of_a_repeated_merge`. The longer outage is
`test_long_outage_of_replaced_inputs_does_not_change_the_noise_of_a_repeated_merge`, which is marked `xfail`.
