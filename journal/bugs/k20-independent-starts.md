# The first version from independent starts is worse than the members' models

**Found by.** The project's records.

**Symptom.** Balanced accuracy of the version, and in brackets the median and the best of that round's 20 trained models. Seed 0, before the
[converged solver](k23-approximate-minimum.md), which changes version 1 of the ResNet and the ViT by at most 0.5.

| Exchange | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| `shelf-resnet` | 18.8 (23.6, 35.4) | 64.5 (31.5, 46.8) | 76.6 (45.7, 54.6) | 81.6 (63.9, 70.7) |
| `shelf-vit` | 7.4 (11.2, 20.0) | 37.6 (17.1, 26.9) | 58.0 (27.7, 36.5) | 67.5 (47.2, 52.5) |
| `fashion-cnn` | 58.5 (37.2, 56.3) | 73.3 (47.0, 61.5) | 77.0 (61.4, 71.5) | 78.0 (62.8, 76.6) |

From exchange 2 on, every version beats every member.

**Cause.** The classifier. With an exact discriminant, the first merged backbones score 53.6 and 32.7. But members describe their classes in
their own networks' features, and nobody can evaluate the merged one before it is published.

**Attempts**, none of which gives the operator new statistics:

| Version 1 | ResNet | ViT |
| --- | --- | --- |
| The converged solver | 18.8 | 7.9 |
| Eight realignment sweeps | 16.2 | 7.9 |
| Input damping 0.01 | 18.8 | 7.3 |
| No activation scale | 6.5 | 8.3 |
| The discriminant alone | 16.6 | 8.9 |
| Estimated channel maps, three settings | 15.0 to 19.1 | |

The last is the [sequential regression](../design/merge-accuracy.md) without data. It takes the covariance of a member's outputs with the merged
ones from the Kronecker factors, passes it through the ReLU's arc-cosine kernel, and expresses the member's next layer in the merged channels.

**Fix.** The merge measures the class means on [reference inputs](../design/reference-inputs.md).

**Test.** `test_first_version_from_independent_starts_beats_most_members_of_a_deep_network` in `tests/merge/test_trained_networks.py`.
