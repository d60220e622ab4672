# Realistic tasks and fair baselines

**Problem.** The first benchmark (journal/design/accuracy-benchmark.md) had small networks, trained from scratch with every
member present, and its baselines lacked clipping, label smoothing and round momentum. Six selected learning rates lay
at the edge of their grid, and a stored result outlived a change to the code. On `shelf-resnet` it reported 62.4 for
SCAFFOLD in round 4. With the recipe and a complete search, the same seeds give 71.6, and 90.0 in round 12, where
algorithm 1 had 86.1. Pooled training rose from 93.6 to 96.2 with the recipe and AdamW.

## Optimizers

The members' regime is AdamW, so I expected the peers to be best with it. They are not. Seed 0, best learning rate:

| | SGD | AdamW, corrected gradients | AdamW, corrected weights |
| --- | --- | --- | --- |
| SCAFFOLD, `shelf-resnet`, rounds 4 / 12 | 77.3 / 88.9 | 78.2 / 83.0 | 67.0 / 84.3 |
| SCAFFOLD, `fine-grained-resnet`, round 4 | 61.5 (at 0.1) | 45.4 | 41.0 (at 0.002) |
| FedAvg, `shelf-resnet`, rounds 4 / 12 | 73.2 / 84.1 | 61.5 / 79.3 | |
| Pooled, `fine-grained-resnet` | 93.8 | 97.1 | |

A benchmark with AdamW alone would have understated the peer by 16 points on the main task. A correction of the
gradients passes through Adam's preconditioner, and oscillates: on `synthetic-mlp` at 0.004, rounds 3 and 4 have 71.0
and 44.5.

A prior offset of 0.1 with a margin of 2 changed SCAFFOLD on `shelf-resnet` from 77.3 / 88.9 to 76.1 / 89.3. Tuning
still offers it to every baseline.

## The cache key

Hashing the source tree would repeat every baseline after any commit, and hashing whole modules would repeat them after
a new task. The key follows the names in the syntax tree from the run's algorithm and task instead, without comments
and docstrings. The baselines have their own loss and Fisher averaging, because importing the product's would tie
hours of runs to each of its edits. A test checks that tuning offers them the product's loss.

## Speed

Milliseconds per step on one Zen 5 core, with bfloat16, channels-last and a fused optimizer:

| | Before | After | Change |
| --- | --- | --- | --- |
| ViT, batch 32 | 141 | 94 | Attention in float32: the bfloat16 backward kernel took 49 ms for 17 tokens |
| 20,000 classes, batch 256 | 83 | 45 | glibc's mmap and trim thresholds, so that freed logits are not unmapped |
| ResNet-18, batch 16 | 50 | 58 | The same thresholds gain nothing here; the difference is other load |

The ResNet's convolutions take 32 of its 50 ms, and its forward ones run at about 330 GFLOP/s, so I stopped there. A
machine under full load needs 1.7 times as many core-seconds.

## The pretrained ViT

Three DINOv2 blocks cannot learn the fine-grained photographs in this budget. Pooled training reached 16.6 with 4,000
steps of 32 at a rate of 2.5e-4. Shorter runs gave 9.5 at 5e-5, 3.9 at 1e-3, and 6.3 with two blocks and patches of 8
pixels. A probable cause is that the distinguishing glyph is smaller than a patch and moves between photographs. On 200
classes of the shelf images, 1,000 steps reach 45.9, so the task uses those.

## Real images

The package lists that I searched showed no image data set with more classes than Fashion-MNIST, only programs that
download one. The pretrained task on real images therefore has ten classes.
