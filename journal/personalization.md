# Personalisation

**Problem.** An early version is worse for most members than the model that they could train alone, even with their
own prior added: after round 1 it won for 0% to 15% of the members on five tasks. A second exchange is not available,
so any remedy has to be local.

All figures are for seed 1: the mean accuracy in percent on the test set, weighted by each member's class mix, and in
parentheses the percentage of members that beat their own model. That model trains for the steps of four rounds. The
versions came from the merge and the recipe before their last tuning (prior offset 1, no margin).

| Task, round | Alone | Prior only | Classifier fit | Fine-tuning, then classifier fit |
| --- | --- | --- | --- | --- |
| `fashion-cnn`, 1 | 93.8 | 91.3 (5) | 94.0 (65) | 94.2 (75) |
| `fashion-cnn`, 4 | 93.8 | 94.1 (65) | 94.6 (75) | 94.8 (85) |
| `synthetic-mlp`, 1 | 82.9 | 72.0 (10) | 89.2 (95) | |
| `synthetic-mlp`, 4 | 82.9 | 95.4 (100) | 95.8 (100) | |
| The same, first 20 members, 1 | 85.6 | 72.6 (0) | | 88.7 (95) |
| The same, first 20 members, 4 | 85.6 | 95.5 (100) | | 95.9 (100) |
| `shelf-resnet`, 1 | 74.1 | 56.3 (15) | 63.1 (20) | 71.7 (35) |
| `shelf-resnet`, 4 | 74.1 | 94.5 (100) | 93.6 (100) | 91.8 (100) |
| `fashion-pretrained`, 1 | 92.8 | 80.8 (0) | 93.5 (70) | |
| `fashion-pretrained`, 4 | 92.8 | 92.3 (30) | 94.8 (90) | |
| `absent-members`, 1 | 86.5 | 53.1 (0) | 68.5 (0) | |
| `absent-members`, 4 | 86.5 | 89.0 (75) | 90.0 (75) | |

**The loss on `shelf-resnet` in round 4 comes from the test set.** It mixes the lighting of all members, and a
personalised model adapts to one. On 1,000 new images under each member's own lighting, round 4 goes from 94.5 with the
prior to 96.7 (worst member -0.6), and round 1 from 56.2 to 85.5 (worst member +9.0).

## What else was tried

| Option | Result |
| --- | --- |
| Fine-tuning alone at a fixed relative rate of 0.01, 0.03 or 0.1, `shelf-resnet`, round 1 | 72.0, 75.2, 77.1; at most 50% of the members. It has no safeguard for a model that needs a lower rate. |
| The same at 0.03 with 300 steps, or with BatchNorm in training mode | 77.5 and 76.8, both 50%. Neither is worth three times the cost or changed statistics. |
| Accept a stage on held-out loss alone | `fashion-cnn` 94.3 (80) and 94.9 (85): within noise, and it can accept more errors. |
| Accept only with significantly fewer errors | `shelf-resnet`, round 4: 93.2; but `fashion-cnn` 93.5 (65) and 94.4 (75). |
| Take the largest rate within one standard error; average the weights of two rates | `fashion-cnn` 94.3 (75) and 94.9 (80); 94.5 (80) and 94.8 (85). |

A first script showed 95% for a fixed rate on `fashion-cnn`, which prompted the last three rows. It had scored only a part
of the test set, and the model trained alone on all of it.

**Decision.** Both stages, each accepted if it lowers the held-out loss without adding errors. The fine-tuning holds
2,048 samples in memory, so it serves small members; the classifier fit uses up to 200,000. After round 1 a network whose
features are still poor stays behind the members' own models, and no local step that was tried closes that gap.
