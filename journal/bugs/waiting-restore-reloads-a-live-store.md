# A restore that had waited for a node reloaded a serving cluster

**Found by.** An independent test of the fix that added the wait.

**Symptom.** The operator ran a second restore during the first one's wait. The first then loaded its snapshot into the live store, and all nodes refused requests until their restart.

**Cause.** The store was checked for records before the wait, and the loader's marker had no guard.

**Fix.** The loader checks again, and commits its marker only if no recovery has finished since.

**Cost.** One more listing of an empty store.

**Test.** `tests/recovery/test_diverged_sources.py::test_restore_that_another_overtakes_leaves_the_store_alone`.
