# Skipping the matching from a shared start

From a shared start, two passes over every member and layer cost 300 to 450 ms each at width 2048 (loaded Zen 5
thread) and return the identity. On 16 machines they took 11 s of a 17.6 s merge.

In members trained by the quality benchmark, the deviation of a weight between members was 0.06 to 0.42 of the
deviation of the weights. Options:

| Option | Judgement |
| --- | --- |
| Match on a sample of the columns | Not exact; not built. |
| Lower bounds from a prefix of the columns | Exact, but still needs every reference and a full pass for the diagonal: about 3x on paper. Not built. |
| Triangle inequality on the Fisher-weighted cost | Rows with 30 times the mean Fisher fail it at any realistic drift. Not built. |
| Triangle inequality on Euclidean distance, against one anchor | Needs no reference and no Fisher: 3 to 6 ms per member and layer. Chosen. |

So the certificate is exact for the Euclidean assignment to the anchor, not for the weighted one. That is part
of the algorithm's definition, and it needed an accuracy check. On eight sets of Kronecker updates (MLP, CNN,
ResNet, ViT; rounds 1 and 3), accuracy and objective were the same with and without it.

Wrong guess: that the triangle inequality alone would do. It must hold for all 2,048 units of a member, and
drift has heavy tails. At full size the first version still spent 781 core-seconds on matching. Comparing only
the failing units with the anchor, batched over members, fixed that. Members left to match, per group:

| Updates | Members | Triangle inequality | With the direct comparison |
| --- | --- | --- | --- |
| MLP, round 1 | 60 | 60, 54 | 30, 15 |
| MLP, round 3 | 60 | 20, 3 | 0, 0 |
| CNN, round 1 | 20 | 0, 7, 0 | 0, 0, 0 |
| ResNet, round 1 | 20 | 3, 0, 6, 2, 3, 8 | 0, 0, 0, 0, 0, 5 |
| ResNet, round 3 | 20 | 0, 0, 0, 0, 0, 1 | none |
| CNN round 3; ViT rounds 1 and 3 | 20 | none | none |

The graph is static, so about 5,000 tasks remain with nothing to do. `Task.condition_key` lets an executor
complete them without dispatch. At first there was one condition for the whole graph; one unpinned member then
dispatched everything, so match tasks now have one condition per group.

Frozen tensors are pinned by a separate rule. Matching can swap two nearly dead units of a frozen layer to suit
the trained layer after it, and the guard would accept that, since the objective falls.
