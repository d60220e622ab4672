# What the fixes to the merge cost

**Accuracy.** `python -m benchmarks.quality --methods fedmerge --seeds 100 --set round_count=4` ran before the fixes (8392853) and
after them; [accuracy-by-algorithm.md](../design/accuracy-by-algorithm.md#after-the-fixes-to-the-merge) has the table. No deployed model of the five
tasks with both runs is less accurate. After exchange 4, `catalog` has 93.6, as documented for that seed, and `product-images` 80.1
instead of 79.8. The largest loss
of a version itself, without the refitted classifier, is 0.5 points, in round 4 of `catalog-small`.

`catalog` and `synthetic-mlp` ran at 07478d5. The others include the [fix for new classes](new-classes-erase-old.md), which
left the accuracies of `catalog-hard` and `catalog-small` unchanged, and added up to 0.6 points on `catalog-hard-absent`.

**Memory.** The estimate still holds. The four Kronecker cases in [docs/internals/rounds.md](../../docs/internals/rounds.md#memory) were measured again, and
the one with 50,000 classes was removed instead. With three inputs, NumPy's peak for a hidden layer of 2048 x 2048 is 30 bytes per
weight, or 37 with a BatchNorm, against an estimate of 48.

**Scheduling.** `KRONECKER_COST` stays. It gives 12.6 s for the layer that takes 49 s in `benchmarks.averaging`, which is about 10
solver steps, and trained layers need 3 to 59. The scheduler duplicates a task only after four times its estimate, times the measured
slowdown. A higher constant would delay that for a frozen worker. This is reasoned, not timed.
