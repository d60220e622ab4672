# Lightning never finished a stream's epoch that exceeded `max_time`

**Found by** an independent test of the rule that an unfinished training is not uploaded.

**Symptom.** With a stream without a length and `max_epochs`, each job trained the stream's first batches again, and none uploaded. If a job outlasted
the epoch, the resumed epoch trained its first batches twice.

**Cause.** On resuming, Lightning continues its batch count but starts the loader again. A loader with a length ends by that count, and a stream only by running out.

**Fix.** A resumed job reads and discards the batches that the epoch has trained, as `transformers.Trainer` does. It does not with `max_steps` alone, where
the stream can be endless, or with a loader that restores its own position. Counting the cut epoch as complete was rejected: it uploads a part of the training.

**Cost.** A job reads up to an epoch's data without training. That time is outside `max_time`, or a job that is bound by its loader would gain one step.
A stream that never repeats its data loses the skipped batches.

**Tests.** `test_epoch_of_a_stream_that_exceeds_the_time_limit_is_uploaded_by_a_later_job` and `test_jobs_train_each_batch_of_a_stream_once_per_epoch`.
