# A resumed merge ran tasks whose condition was empty

**Found by.** A reading of the code.

**Symptom.** After a resumed merge lost a worker, it ran a skipped task and computed all of its dependencies. The result was the same.

**Cause.** An empty result skipped only its pending dependents. In a resumed run, a task is not pending while a worker holds the results of its
consumers, and it becomes pending with the loss of that worker.

**Fix.** An empty result skips every conditional dependent that has no result.

**Cost.** None was measured.

**Test.** `test_task_with_an_empty_condition_is_not_dispatched_after_a_resumed_run_loses_a_worker` in `tests/node/test_scheduler.py`.
