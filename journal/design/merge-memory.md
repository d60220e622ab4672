# Merges that run out of memory

**Problem.** At width 30,000, one cost matrix has 3.6 GB and every thread builds one. The OOM killer ended the
coordinator, its successor started the same merge, and so on: the trial of 0.1.0 saw 12 kills in 75 s. The error of a
merge lived in the coordinator's memory, so there was no `delay_reason`.

| Option (reasoned) | Verdict |
| --- | --- |
| Catch `MemoryError` | Linux overcommits, so the process is killed instead. It is handled too, for address-space limits. |
| Run tasks in a child process | It isolates the kill, but inputs and results would cross a process boundary on the critical path. |
| Refuse if threads x largest task exceeds the memory | It refuses models that fit with fewer concurrent tasks. |
| Refuse if one task does not fit, and admit tasks by their estimates | Chosen, with durable attempts for the cases that the estimate misses. |

**Which attempts count.** Counting every unfinished attempt would delay rounds when overloaded nodes pass the lease
around. An attempt counts only if one of its processes no longer answers heartbeats, and the first is free, so that an
ordinary failover costs nothing. The first version watched only the coordinator's process. That misses a loop in which
both holders of a chunk die and the coordinator survives with a transient error. The estimate never blocks a first attempt: it is an upper bound, and a federation from 0.1.0 that
merges today must keep merging.

**Calibration.** docs/internals/rounds.md has the measured peaks. The matrix is 4.02 bytes per pair of units, a Kronecker layer 50
bytes per weight, and factors 1,000 to 1,160 bytes per member and unit. The estimates are 4% to 38% above the peaks where
one task dominates. Class statistics take about 8 bytes per member and weight of a class that the member has; the spec
cannot know how many it has, so the estimate assumes half.
