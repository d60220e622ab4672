# A task missed a change of its input that was undone before it ended

**Found by.** The project's own records. Their other case, changes that cancel in an additive checksum, had ended with
CRC-32C.

**Symptom.** A mapped page that is read wrongly, evicted and read correctly within one task would give a wrong model
without an error.

**Cause.** Kernels read memory maps, and the checksums were compared only after the task.

**Fix.** Each read copies its 256 KiB segments and verifies the copy, so no kernel sees a map. Comparing the files'
change times instead finds writes, but no wrong read.

**Cost.** With 24 inputs of width 1024, an instrumented local merge copied 5 to 10 times the inputs' bytes from a shared
start, and 27 to 33 times from independent starts. At most 25 MB of copies existed at once.

**Test.** `test_task_never_sees_a_temporary_change_of_its_input` in `tests/node/test_input_faults.py`.
