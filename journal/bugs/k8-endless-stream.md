# K8: `finish_round` read streams without a bound

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** It never returned from an endless stream, and read a finite one three times.

**Cause.** Counting and selecting samples each took a whole pass.

**Fix.** Reads have a limit, and the update's samples are recorded during training
([member-streams.md](../design/member-streams.md)).

**Test.** `test_endless_stream_counts_the_samples_that_were_trained_on` and
`test_sorted_stream_is_covered_by_reads_that_do_not_depend_on_its_length` in tests/torch/test_member_streams.py.
