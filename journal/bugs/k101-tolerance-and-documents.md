# K101: a doubled tolerance, and documents that disagreed

**Found by.** The project's records.

**Tolerance.** Commit 73707b7 raised the bound between algorithm 2's wide and dense classifiers from 0.05 to 0.1, and fixed
the blend's weight at 64. With that weight the distance is 0.0046, so the bound is now 0.01. Without it the distance is
0.25: each solver chooses the weight from its own simulated samples. Algorithm 2 is released, so that cannot change.

**Fault tests.** Commit 87ef270 gave a held burst a long deadline. Since d897148, every local fault trial also has a burst whose
short deadline passes during the hold. [recorded-fault-runs.md](../design/recorded-fault-runs.md) has newer results, with their commits.

**Documents.** Each disagreement was settled from the code.

| Subject | What holds |
| --- | --- |
| Clocks | Most are right to within an hour, so two can differ by 2 hours. |
| Exact sample counts | They order the inputs, and set no weight. |
| Infinity | Only a buffer other than a running statistic may hold it. |
| Reads of chunks | They check the SHA-256, or checksums that were computed with it. |
| SIGTERM | Requests get 5 s. |
| Errors | A caller's own unreadable file raises `OSError`. |
| `load_version` | Without an approved version, it warns and loads an unreviewed one. |
| Deletion, restores, inference of counts, rounds below the quorum | They limit the promises, and the README lists them as known issues. |

**Test.** `test_a_very_wide_classifier_is_solved_in_the_span_of_its_class_means` in tests/merge/released/test_discriminant.py.
