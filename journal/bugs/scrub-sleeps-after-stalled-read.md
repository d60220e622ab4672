# The scrub slept 49 times as long as a stalled read

**Found by.** A reading of the code during an independent test of storage.

**Symptom.** A read or a pause of ten minutes would stop the scrub for eight hours.

**Cause.** The delay that limits the scrub to 2% of a thread had no upper bound.

**Fix.** The delay is at most 10 s.

**Cost.** Where one replica takes over 0.2 s, the scrub uses more than 2%.

**Test.** `test_scrub_continues_after_a_slow_read` in `tests/storage/test_disk_faults.py`.
