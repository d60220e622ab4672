# A resumed `peft` round uploaded the base's BatchNorm statistics

**Found by.** An independent test.

**Symptom.** A `Trainer` job with a LoRA ResNet was killed after its last checkpoint. The resumed job's update had 68% instead of 100%.

**Cause.** A `peft` checkpoint has only the adapters, but the running statistics of frozen layers change in training mode too.

**Fix.** The callback writes the buffers into the checkpoint (`integrations/adapter_buffers.py`), and loads them with it, also for
`load_best_model_at_end`.

**Cost.** One more file of the buffers' size. A checkpoint of an earlier release lacks it, and resumes as before. So does a script's own
checkpoint without buffers, which is an open bug: refusing it would also stop the rounds whose remaining steps restore the statistics.

**Tests.** tests/integrations/test_adapter_buffers.py.
