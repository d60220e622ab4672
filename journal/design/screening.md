# Screening for exploded and random weights

**Problem.** One bad model can ruin a merge, but rejecting an honest member is worse than missing a bad one. A
member may reorder its hidden units, so a statistic must not depend on their order. It must also be ready at the
seal without reading the updates again.

## Options

| Statistic | Verdict |
| --- | --- |
| Norm of all parameters against the median | Kept. Storage computes the sums of squares while it validates. It cannot see random weights of a normal size. |
| The same per tensor | Not built: the norm of a tensor that starts at zero grows with the step count, and honest members spread tenfold in that. |
| A lower bound on the norm | Not built: the next rule also catches zeros. |
| Distance to the base | Not invariant: it would reject a member with reordered units. |
| Column sums of the first layer | Not built: they are invariant, but label skew can dominate them. |
| Correlations between the first layer's columns | Kept. |

Reordering hidden units permutes the first layer's rows, which leaves the correlations between its columns
unchanged. Members that train from one model inherit them. For 24 columns there are 276 correlations, so a random
model's cosine to the consensus is 0 ± 0.06.

The cosine alone could reject a large member that trains far from the base. Such a member has learned structure,
though, and random weights have none: their correlations, times √rows, have a deviation of 1. So the rule needs
all of: a cosine below 0.25, a deviation below 1.25, a median cosine of at least 0.7, and 5 members with the same
base. The thresholds come from this reasoning and were not tuned.

## Measurement

`python -m benchmarks.screening`: the demo's MLP; 6 and 20 members with sizes spread tenfold; 2, 10 and 40 local
epochs; shared and independent starts; four rounds of plain averaging; three seeds.

| Model | Rejected, in rounds with a base | Rejected, in a first round from independent starts |
| --- | --- | --- |
| Honest | 0 of 6,174 | 0 of 882 |
| Weights times 100 | 126 of 126 | 18 of 18 |
| Freshly initialised | 114 of 126 | 0 of 18 |
| Random, with each tensor's own deviation | 114 of 126 | 0 of 18 |

Each honest model is screened up to four times, once with each bad model. From independent starts there is no
consensus, so the rule is silent by design. Both random kinds have the same number of misses, which suggests rounds without a clear
consensus; that was not checked. Convolutional networks and transformers were not measured here.

## Cost

The node that commits an upload reads the first layer's chunk: at most 16 MiB more per 400 MB update at width
2048. Computing the correlations during validation would save that read, but would put a merge-specific statistic
into storage.
