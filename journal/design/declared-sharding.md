# The member declares how its ranks share the samples

**Problem.** An update's weight is the member's number of distinct samples, and a class of fewer than five gets noise. With several
ranks, both depend on whether the ranks load the same samples. A wrong answer multiplies or divides the weight by the rank count,
and can disclose a rare class.

| Option | Result |
| --- | --- |
| Rank 0's loader is the data (e9feae8) | Wrong for every stream that is split by rank. |
| Compare statistics of the ranks' samples | It [took shards for copies](../bugs/shards-taken-for-copies.md). |
| Read each loader twice more under fixed seeds, and compare checksums (0314fa8) | It searched the heap for generators. Seven tests remained expected failures: generators that are created per call, reseeded per pass, used in workers or synthesise the samples, reordered copies with augmentation or padding, and accelerate's repeated samples. The code is in `experiments/rank_probing/`. |
| `sharding="disjoint"` or `"replicated"` (chosen) | All seven cases count right, and `start_round` makes no comparison reads. |

No comparison can decide: a generator that augments shared samples and one that synthesises distinct samples give the same reads.

There is no default, because either one is silently wrong for a common job. A program without the argument fails in
`start_round`, before any training. A `DistributedSampler` over all ranks and accelerate need no argument. With them the argument
is ignored: a user would call such ranks disjoint, although each rank's loader gives access to the whole data set.
