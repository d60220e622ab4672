# Without a mean step, the round momentum erased untrained classes

**Found by** an independent test of the clients.

**Symptom.** Three members with Kronecker importance stopped training two of 12 classes. In seven rounds, these fell from 95% to between 37 and 61%,
in approved versions. With four members they kept 85%.

**Cause.** Three inputs give no mean step, so the momentum was half the difference of two versions. Unlike the mean step, that difference
includes the merge's [extrapolation](../design/extrapolation.md), which almost doubles a change along low-variance inputs. By that arithmetic, the momentum hardly decays
there. The measurements show that the backbone's momentum does the harm, and not the classifier's.

| Accuracy of the two classes in version 9, seeds 0 to 2 | Momentum | Backbone only | None |
| --- | --- | --- | --- |
| Kronecker | 61, 38, 37 | 60, 29, 46 | 83, 77, 75 |
| Diagonal | 60, 61, 67 | 41, 44, 53 | 41, 46, 51 |

**Fix.** With Kronecker importance, only a mean step gives a momentum: in `Member`, in Flower and in `recipe.load_start_model`. Diagonal importance
keeps its momentum, and [its loss](diagonal-untrained-classes.md). `recipe.extrapolate_model` is unchanged, since a model file does not name its importance.

**Cost.** Accuracy in percent with the momentum → without it, on the accuracy benchmark's tasks without a mean step:

| Task | 3 members, round 4, seeds 0 and 1 | Round 8 | 20 members, round 4, seed 0 | Round 6 |
| --- | --- | --- | --- | --- |
| `synthetic-mlp` | 36.3 → 39.0, 35.8 → 37.7 | 34.6 → 39.3, 33.2 → 37.5 | | |
| `shelf-resnet` | 61.0 → 60.2, 47.7 → 44.1 | 61.7 → 62.8, 49.7 → 46.3 | 84.4 → 82.3 | 87.3 → 86.3 |
| `shelf-vit` | 47.7 → 46.2, 32.7 → 31.7 | 49.4 → 50.5, 34.5 → 34.9 | 64.4 → 63.5 | 70.6 → 70.7 |

**Tests.** tests/torch/test_untrained_classes.py, `test_without_a_mean_step_only_a_diagonal_merge_is_extrapolated` in tests/torch/test_recipe.py,
and `test_members_without_a_mean_step_extrapolate_only_a_diagonal_merge` in tests/flower/test_strategy.py.
