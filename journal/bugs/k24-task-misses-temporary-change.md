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

The table has the CPU seconds of three nodes for `python -m benchmarks.round --members 24 --layers 8 --width 1024
--threads 1` (915 MB of updates): the median and range of four alternating runs on a loaded machine. All builds had the
merge code of 8392853, and published one digest.

| Build | Task processes | Node processes |
| --- | --- | --- |
| 8392853 | 7.7 (7.1-8.1) | 26.5 (24.8-28.4) |
| The other storage fixes (06a8b88) | 7.3 (7.0-9.2) | 28.2 (26.5-28.9) |
| With this fix (11312bb) | 8.8 (8.0-8.9) | 28.1 (26.9-35.5) |

So the copies cost about 1 s, or 3% of the round. With 8 independent starts of 3 layers of width 2048, the tasks took
39.5-43.5 s at 8392853 and 40.6-45.9 s with the fix, in three runs.

**Test.** `test_task_never_sees_a_temporary_change_of_its_input` in `tests/node/test_input_faults.py`.
