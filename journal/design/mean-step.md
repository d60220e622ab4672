# The mean step and drift correction

**Problem.** SCAFFOLD with round momentum overtook the merge after a few rounds, because members with skewed labels
drift apart and nothing corrected that. SCAFFOLD needs the mean of the members' control variates, and the merged model
cannot stand in for it: importance weighting and the pooled classifier move it away from the plain mean, so corrections
that were computed from it would not sum to 0.

| Question | Options | Choice |
| --- | --- | --- |
| Where the control variates come from | Mean gradients need a second tensor set in every upload, and fit only one optimizer. Weight changes are already in the update. | Weight changes. An upload grows by a flag. |
| What is published | float32 would double the download. int8 with a scale per row is 25.05% of a 2,048 x 2,048 layer, and errs by at most 1/254 of a row's largest step. | int8. A vector has one scale per element, so that a scale of 0 can mark one class as having no step. |
| Where it is computed | A task after the guard would read every input again, on the critical path. Each candidate task already has its inputs. | In the candidate: 0.39 to 0.46 core-seconds for 60 inputs of that layer, in three runs on a loaded machine. |
| Which inputs it averages | All inputs bias the fixed point toward members without a correction. Only the corrected ones would let a member subtract the step from the model and isolate one or two others. | The corrected, current inputs if the rest number 0 or at least 3, and otherwise all. The decay of 0.9 bounds the bias. |
| A classifier row with few holders | A step of 0 would tell the only holder to cancel all of its own learning. | The row is marked as having no step, and gets no correction. |
| How a member applies it | Added to the gradient, it would pass through AdamW's normalisation. Added at the start, it would be trained away. | To the weights, in proportion to each step's learning rate. |

With 16-bit parameters, a step's part of the correction is often below half a unit in the last place, so the rounding error
is carried forward in float32.

A fused optimizer receives scaled gradients from `GradScaler`, with the scale in `optimizer.grad_scale` (torch 2.13,
`GradScaler.step`). Clipping them at 2 would shrink every step by the loss scale, so the hook divides the norm by it.

## Late members

The first design left rebasing to the merge. That moves a late update's weights, but its class statistics stay in the
features of the old version. `finish_round` therefore moves the change onto the newest version before it creates the update.

`late-members`, seed 1, AdamW at 0.002, round 4, in which two members upload from version 0:

| Late updates | Accuracy | Their exclusive classes |
| --- | --- | --- |
| Omitted | 63.2 | 0, 0 |
| Rebased by the merge only | 62.6 | 11, 9 |
| Rebased by the member, whole change | 66.3 | 56, 47 |
| Half of the change | 71.3 | 59, 38 |
| The change divided by 1 + age, here 4 (chosen) | 71.9 | 60, 36 |
| No change: the newest version with the member's statistics | 72.0 | 61, 34 |

At this age the whole gain comes from the fresh statistics. The drift correction still uses the whole change, which is the
member's real drift. A change from before a rollback is not moved, so the cluster still refuses it.
