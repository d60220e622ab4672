# Fitting the first backbone from independent starts

**Problem.** From independent starts, version 1 [was below most members](../bugs/independent-starts-below-most-members.md). The
[reference inputs](reference-inputs.md) had repaired the classifier, but the averaged backbone had lost the features.
[The manual](../../docs/internals/independent-starts.md) has the chosen method.

Figures are balanced accuracies of version 1 on tuning seeds, one run each. *Monograms* is the task of the independent test: 8 members, 400 classes and a
CNN of five narrow layers. *Dots* is that of `tests/merge/independent_starts/test_fit.py` with 16 features and members that hold three quarters of the classes.
*Narrow* is that of `tests/known_issues/test_independent_starts.py`.

## Each change by itself

| Version 1 | Monograms, seeds 11 to 13 | `shelf-resnet` | `shelf-vit` | `synthetic-mlp` | Dots | Narrow |
| --- | --- | --- | --- | --- | --- | --- |
| The median member | 26.9, 30.1, 26.5 | 23.5 | | | 74.9 | 64.8 |
| Averaged | 22.3, 21.6, 24.0 | 41.5 | 23.3 | 72.2 | 23.1 | 11.7 |
| Three inputs, fitted | 32.7, 35.8, 33.3 | 54.2 | 30.0 | 69.9 | | |
| With inputs refined on those three | 44.2 | | | 67.5 | | |
| **With inputs refined on all members** | 45.4 | 56.1 | | 70.1 | 40.2 | 14.6 |
| Fitted, with test images as the reference | 51.9 | 65.0 | | | 62.4 | 26.9 |

- **Three equal shares.** An independent test's throwaway prototype found that fewer backbones are better, and that the ratio 2:1:1 reveals the largest
  member's classes with an area under the ROC curve of 0.93, against 0.68. I did not repeat that. The fit alone beat 6, 6 and 5 of the 8 members, and with the refinement all 8.
- **Two hidden layers are averaged.** `synthetic-mlp` lost 2 points by the fit, and fitting 12 or all 60 members gave 71.7 and 70.7. The limit of three layers rests on this one task.
- **The cosine of the aligned weights** was 0.06 to 0.2 from independent starts. A shared start without a base fell to 0.3 after long training, and the fit then gained 7 points there too.

## The reference inputs

Real images showed that the reference was the largest remaining loss. I first tried other synthetic pictures, and then optimised them.

| Reference, before any refinement | Monograms 11 | `shelf-resnet` |
| --- | --- | --- |
| The default | 32.7 | 54.2 |
| More noise | 29.3 to 31.4 | 53.5 to 54.7 |
| A plain background | 33.7 | 55.7 |
| Smaller shapes; thin rotated ones | 33.0; 29.5 | 53.1; 52.2 |
| Thin shapes on a plain, noisy background, which imitates the monograms | 36.4 | |

| Refinement, on monograms 11 | Accuracy | Core-seconds of the merge |
| --- | --- | --- |
| None | 32.7 | 10 |
| 3 steps; **6 steps** | 43.2; 44.2 | 13; 21 |
| 10 and 30 steps of Adam on all three members at once, in a PyTorch prototype | 47.3, 48.6 | 42, 101 |
| Also pulling each sample's features to a class mean | 45.3 instead of 45.4; dots 44.4 instead of 40.2 | 23 |

The class means would tie the refinement to the classifier's statistics, for a gain on one toy task, so they are not used.
The moments are measured over a task's 256 samples before each step, because a backbone's batch can have two samples.
The gradient is computed on the backbone's own operators, since a replay needs the same bits on every CPU.

No constant mattered: the fit's ridge from 0.01 to 0.1, four times the rows, the classifier's ridge, damping and scatter weight, and a lower weight for
the other members' class means all stayed between 30.6 and 33.5.

## Not solved

- **Narrow and dots** stay far below their members, also with real inputs. These members are nearly perfect on most classes, so there is little to gain,
  and three unrelated networks do not fit into one of that width. The `xfail` test remains. Taking one member's backbone would break promise 7.
- **Large backbones** are still averaged. The fit of a layer runs all earlier ones again, in one task. A ViT-B needs a task per layer and group of batches, which keeps the activations.
- **Without a `backbone`** in the spec, nothing can be measured.
