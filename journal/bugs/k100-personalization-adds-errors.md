# K100: a personalised model could add held-out errors

**Found by.** CI, where `test_residual_network_beats_fedavg_after_four_rounds` failed once.

**Symptom.** The personalised model had 198 of 200 held-out samples right, and the version with the prior 199. Each run
has other secret noise seeds, and so other versions.

**Cause.** Two gaps, both found by reading; which of them that run met is unknown. Only the trials of the fine-tuning
were checked on the held-out samples, and the final run, on other batches, was kept unchecked. And the test added the
plain prior, where personalisation adds one with 4% spread over the catalog.

**Fix.** The final run must pass the same check, or else its trial is kept. The test adds the documented prior, and
still allows no further error. Every stage now ensures that assertion for any seed. The comparison with FedAvg has no
such guarantee, so the test also fixes the noise seeds.

**Cost.** One more pass over at most 2,048 held-out samples, and one more copy of the trainable parameters.

**Test.** `test_final_fine_tuning_that_adds_held_out_errors_is_discarded` in tests/torch/test_personalization.py.
