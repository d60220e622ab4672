# A layer that an Optax optimizer froze was moved and uploaded

**Found by** an independent test.

**Symptom.** With `optax.set_to_zero`, the layer kept the round momentum as the member's own change, and the drift correction moved it as far as training does.

**Cause.** `wrap_optimizer` corrected every parameter, and the update compared only with the base.

**Fix.** A parameter whose update is zero gets its part of the correction with its next update. Dropping the part, as at first, left `optax.MultiSteps` with a quarter, which an independent test found. One that still has its starting value is uploaded with the base's. The existing test read the
correction from a step with zero gradients; it now uses gradients of 1e-12, with the same tolerance.

**Cost.** One copy of the parameters during a round. The optimizer's state has one more counter per parameter, so an earlier checkpoint of it does not load.

**Test.** `test_layer_that_the_optimizer_freezes_is_uploaded_unchanged`.
