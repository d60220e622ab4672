# The round momentum of untrained layers exposed a lone member's change

**Found by** an independent test.

**Symptom.** Four of five members froze the backbone after `start_round`, or gave the optimizer only the head. Any member then recovered 0.999 of the
fifth's change of the backbone; the bound is 0.5.

**Cause.** `start_round` had added the public momentum to those layers, so the merge counted five changed inputs.

**Fix.** `start_round` takes a checksum of each trainable parameter. One that still has it at `finish_round` is uploaded with the base's value. Comparing
single rows was not tried: weight decay and the drift correction change a row without a gradient too.

An independent test then found the same leak for features computed under `no_grad`, through the drift correction. A parameter now gets it only after its first gradient
(`test_parameter_without_a_gradient_gets_no_drift_correction`).

**Cost.** One copy to the host and one CRC-32 of the trainable parameters, at the start and the end of each round.

**Test.** `test_untrained_layer_is_uploaded_without_the_round_momentum`.
