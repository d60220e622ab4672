# A layer that an Optax optimizer froze was moved and uploaded

**Found by** an independent test.

**Symptom.** With `optax.set_to_zero`, the layer kept the round momentum as the member's own change, and the drift correction moved it as far as training does.

**Cause.** `wrap_optimizer` corrected every parameter, and the update compared only with the base.

**Fix.** A parameter whose update is zero gets no correction. One that still has its starting value is uploaded with the base's. The existing test read the
correction from a step with zero gradients; it now uses gradients of 1e-12, with the same tolerance.

**Cost.** One copy of the parameters during a round. A step with a learning rate of 0 omits its part of the correction.

**Test.** `test_layer_that_the_optimizer_freezes_is_uploaded_unchanged`.
