# Shares that reveal no count

**Problem.** In release 0.1.0, one member set `num_batches_tracked` to 10¹⁵, read its exact share from two versions, and
computed an absent member's sample count. With three inputs, a declared count of 1 also moved the cap of 3 medians
so that a large member made up most of the result.

## What cannot work

| Idea | Why not |
| --- | --- |
| Fix the buffers only | Any weighted mean shows a member its share where it knows the others' values: an unused parameter, a dead unit, a constant input. |
| Equal weights for the damping, shares for the importance | The member declares importance where nobody else has any, and reads its share again. |
| The median or plain mean of a counter | Worse than before. The median of three *is* another member's step count, and two means differ by the absent member's. |
| Rounding counts relative to the median or the total | A member moves that reference with its own count, and finds another's by bisection. |
| Random noise on the shares | It averages away over the rounds. |
| Clipping each input's deviation per element | It removes what a specialist learns, and a small planted value is still exact. |

So a member's share has to be treated as public, and must carry little information.

## Options

One merge of saved updates; the mean accuracy over eight rounds of four tuning runs (two MLPs with 16 members, two
ResNets with 12; rounds 1 to 8; sizes spread 10x).

| Weight | All members | Largest, median and smallest | Two largest and one with 24 samples |
| --- | --- | --- | --- |
| The count, capped at 3 medians | 53.8 | 39.9 | 42.0 |
| 1, 2 or 4 by ⌊log₂ count⌋ against the median | 53.9 | 41.2 | 41.5 |
| **1, 2 or 4 by ⌊log₄ count⌋ against the median** | 54.0 | 41.9 | 41.9 |
| Equal | 53.2 | 42.5 | 41.7 |

I expected coarse weights to cost accuracy, and they cost none: a large member already takes more steps and moves
further. Equal weights would leak nothing, but lose 1.3 to 2.2 points against size classes in round 1. Classes of a
factor of 4 are the coarsest that lose nothing, and they bound every share from both sides.

Integer buffers take a majority's value or else the base's. Buffers, and layers in which most inputs hold a tensor
unchanged, get no size weights, which closes the channels that need no effort.

I also sorted the inputs by rounded count and digest, because a round without a base publishes the first input's
unit order. I reverted it: the anchor then depended on an update's metadata, such as its class names, to hide one bit
once in a federation's life.

## Spectral norms and nearly constant tensors

The sign of a singular vector is arbitrary, so the mean of four members' vectors gave a spectral norm of 8.3. Power
iteration on the merged weight gives 1.00. The spec names the vectors; recognising PyTorch's tensor names in the merge
would have needed a guess of the axis.

A frozen tensor pinned its whole group once a single unit differed. Units with equal slices now form classes, and
each class is its own assignment problem, so the tensor still keeps its bits.
