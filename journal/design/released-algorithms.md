# Pinning and separating the released algorithms

**Problem.** No test noticed a change to algorithm 2's constants, and nine boolean switches threaded algorithms 1 and 2
through the code that algorithm 3 was to share.

## The pins

Commit e9feae8 computed the digests of 514 synthetic rounds. To test the pins, I changed each of 186 literals of its
merge by about 10% and ran the cases. The kernels, which have reference tests, and the executor were left out.

| Cases | Changes noticed |
| --- | --- |
| 82 named rounds and 400 random ones | 110 |
| With 18 rounds at size thresholds, and 14 seeds found by searching for a different weight factor | 135 |

Random rounds missed most entries of the size tables, so the search mattered. The case for equal frozen units took three
more attempts, the last because the guard preferred the unaligned candidate.

Most of the other 51 literals only guide scheduling, belong to algorithm 1, or give the same result at the changed value.
These can change a result, and no case is near enough to notice 10%: `MIN_MOVED_UNIT_FRACTION`,
`MAX_POWER_ITERATION_COUNT`, `MAX_TESTED_CLASS_COUNT`, the blend's candidate weight 0.25 and least sample count, the
block sizes of three float64 sums, and the floors and ceilings that keep extreme values finite.

## The boundary

| Option | Why not |
| --- | --- |
| A frozen copy of the whole package | It would duplicate alignment, the kernels and the solver, and replays would miss their speed-ups. |
| More switches in the parameters | Every reader of algorithm 3 would meet the rules of algorithms 1 and 2. |

So each algorithm is a subclass of `MergeRules`, one builder arranges its methods as a task graph, and an import contract
lets only the registry enter `merge/released`. The price is that shared code can still break a replay, which is what the
pins are for. `ReleasedParameters` repeats the shared defaults on purpose, so that algorithm 3 can change them.
