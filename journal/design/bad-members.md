# Bad members inside the merge

Screening ([screening.md](screening.md)) removes gross outliers before the seal. This entry is about what passes
it. Each figure is one re-merge of saved Kronecker updates with 20 members, balanced accuracy in %.

## The cap on sample counts

One member multiplies its count by 1,000. Each cell has the clean result and the worst of three choices of that
member.

| Cap, in medians | ResNet, round 2 | ResNet, round 4 | CNN, round 2 | CNN, round 4 |
| --- | --- | --- | --- | --- |
| 2 | 65.4, 64.8 | 80.1, 80.0 | 79.4, 79.4 | 81.2, 81.2 |
| **3** | 65.5, 64.5 | 79.9, 79.9 | 79.8, 79.4 | 81.2, 81.2 |
| 5 | 65.4, 63.7 | 80.0, 80.0 | 79.7, 79.1 | 81.2, 80.8 |
| 10 | 65.4, 61.2 | 80.0, 79.1 | 79.7, 78.4 | 81.2, 80.3 |

I started with 5, to spare honest members whose sizes spread 10x. That was needless: even a cap of 2 costs them
nothing measurable. 3 keeps the loss at 1 point and hardly touches a geometric spread of 10x, whose largest member
has 3.2 medians.

## Raw statistics are not normalised

Importance is normalised per member, so I assumed that the Kronecker merge was as robust as the diagonal one. The
corrections pool raw moments, and they are not.

| One member's fault | ResNet, round 4, before | After | CNN, round 2, before | After |
| --- | --- | --- | --- | --- |
| None | 80.0 | 84.7 | 79.7 | 81.4 |
| Weights x 3, which passes screening | 76.0 | 83.9 | 75.8 | 81.5 |
| Input moments x 100 | 55.0 | 84.2 | 74.7 | 81.2 |
| Class statistics x 100 | 59.7 | 84.8 | 64.7 | 81.4 |

"After" is another seed with later constants, so compare within a column. The rule discounts a member's share in a
layer once a mean square exceeds 4 times the median. Over 20 saved rounds of four tasks, the largest honest ratio
was 2.3 for input moments and 1.8 for weights, so the rule did not act on them.

The discount first had a floor of 1e-30, through which an `input_mean` of 3e38 still reached the published biases.
The floor is now 1e-200. Not covered: means are taken relative to the first input, so statistics that are 1e16 times
too large in the member with the most samples cost the others their precision.
