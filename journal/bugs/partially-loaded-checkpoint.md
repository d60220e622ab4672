# A partially loaded checkpoint was uploaded as a whole round

**Found by** an independent test of the clients, which resumed a ViT with `Trainer` of transformers 5.27.1.

**Symptom.** `Trainer` saved other key names than it loaded, so the encoder lost its training before the checkpoint. `Member` restored the
whole progress and uploaded.

**Cause.** The first step required only that any parameter differed from the round's start.

**Fix.** The progress lists the parameters that had changed when it was saved, and the first step raises `invalid_checkpoint` if one of them
has its starting values. A rate sum would not do, because a parameter without a gradient has one too. Changes below the precision of
bfloat16 or float16 are not listed, so a 16-bit checkpoint loads. Neither are sharded parameters, because all ranks must save the same progress.

**Cost.** `optimizer.state_dict()` copies up to 4,096 elements of each parameter to the host.

**Test.** `test_partially_loaded_model_checkpoint_is_refused` in tests/torch/test_member_checkpoints.py.
