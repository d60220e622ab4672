# Colour jitter for every member

**Problem.** Exchange 4 of `product-images` had 81.5 against 93.0 for pooled training, and the documentation blamed the number
of sequential steps. A throwaway prototype showed that most of the gap came from batches that hold one member's images:
BatchNorm removes that member's lighting, so no member learns to ignore lighting.

| Prototype, seed 100 | Exchange 4 |
| --- | --- |
| No augmentation | 80.0 |
| Four times the steps | 81.1 |
| The first layer's channel statistics of a random member | 84.4 |
| **Colour jitter** | 87.0 |
| Jitter, other members' colour statistics, and class statistics of augmented images | 87.7 |

**Decision.** `Member.augment_inputs` applies the jitter. It needs nothing from other members, and is relative to each image's own
mean and deviation, so it does not depend on the normalisation. Shared colour statistics gain less than a point, and are not built.

It needs no merge either, so the benchmark gives it to every method. Means of seeds 100 to 102, after exchange 4:

| | fedmerge | Peer | Pooled |
| --- | --- | --- | --- |
| Without jitter, algorithm 3 | 81.5 | 76.6 | 93.0 |
| With jitter, algorithm 4 | 88.7 | 88.2 | 94.5 |

The earlier lead of 5 points over the peer was therefore 0.5. The jitter resembles the renderer's own lighting, which flatters it.
With it, cameras cost [under a point](local-training.md#where-the-gap-is), and random saturation and tone curves added 0.1.
