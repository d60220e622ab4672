# The scrub was slowest on a damaged disk

**Found by.** A run of `test_no_fault_breaks_a_promise` on a loaded machine: 120 s after `flipped_bits`, the scrub still
found about one corrupt replica per second.

**Cause.** The scrub pauses for 49 times the duration of each check. The check of a corrupt replica includes its
quarantine, and a failing sector reads slowly, so damage lengthened the pauses while its chunks had one copy.

**Fix.** The scrub pauses only after an intact replica. **Cost.** On a disk full of damage, it uses a whole thread.

**Test.** `test_scrub_does_not_pause_after_a_corrupt_replica`. `test_scrub_continues_after_a_slow_read` now scrubs intact
replicas, since only they reach the pause.
