# A late update had wrong BatchNorm statistics

**Found by.** An independent test of the clients and connectors.

**Symptom.** A member that trained from version 0 and finished after version 1 uploaded a model with 45% accuracy, which
had 63% with recomputed statistics.

**Cause.** The rebase added half of the statistics' change to the new base. That change includes the shift from the
initial statistics to the members' data, which the new base has already.

**Fix.** After the rebase, the statistics that training changed are measured again on up to 2,048 of the member's
samples.

**Cost.** One more forward pass over those samples, for late members only.

**Test.** `test_late_update_has_the_batch_norm_statistics_of_its_own_weights` in tests/torch/test_member.py.
