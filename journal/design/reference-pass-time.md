# The time of the reference pass

**Problem.** The merged ViT-B/16 runs on 2,048 reference inputs, at 35 GFLOP each. On 15 nodes of 8 cores that took 1,300 to 2,600 task-seconds.

## int16 products

| Error over the deviation between 16 samples, in % | int16, synthetic inputs | int16, crops of a photograph | Rounding to `BF16`, as members do |
| --- | --- | --- | --- |
| `google/vit-base-patch16-224` | 0.08 | 0.15 | 0.29 to 0.30 |
| `facebook/dinov2-small` | 0.15 | 0.14 | 0.32 to 0.39 |
| `microsoft/resnet-50` | 0.13 | 0.10 | 0.30 |
