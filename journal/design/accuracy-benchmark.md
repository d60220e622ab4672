# The accuracy benchmark

**Problem.** The accuracy targets compare about ten methods on five tasks, from two kinds of start, on three seeds,
after tuning. That is some 600 training runs, on shared CPU cores that reach 28 GFLOP/s in PyTorch's float32 GEMM.

## Sizing

Training throughput of one core, in samples per second, decided the tasks:

| Model | float32 | bfloat16 autocast |
| --- | --- | --- |
| MLP, batch 64 | 17,100 | 20,100 |
| CNN on 28 x 28 | 2,550 | 2,960 |
| ResNet-8 on 16 x 16, stem of stride 1 | 1,180 | 1,550 |
| The same, stem of stride 2 | 2,440 | 2,530 |
| ViT of width 48 | 1,730 | 810 |

bfloat16 multiplies 5.6 times as fast in a large GEMM, but at these sizes the per-operation overhead dominates, and
the ViT is slower with it. Channels-last changed little. The tasks were cut to 40 to 100 core-seconds of training a run.

The MLP first had 5 epochs a round. Its small members then took about 20 steps, and FedAvg reached 48% because of
too few steps, not because of the merge. It has 10.

The pretrained task was written for the whole ResNet-50 on a GPU. None could be obtained, so it uses the stem and the
first two stages on 28 x 28 inputs. No full-size model has been measured for accuracy.

## Keeping the baselines strong

- FedProx and SCAFFOLD are published with a plain cross-entropy. Here they get the logit-adjusted loss, which is
  worth 2 to 8 points to FedAvg on the tuning seed.
- On the pretrained task every baseline was erratic, from 10% to 50% over the learning rates. BatchNorm in training
  mode on batches of one or two classes was the suspect. FedAvg with frozen statistics and clipping reached 61% on the
  tuning seed, so it became a baseline of that task.
- The learning rate of "each member alone" is selected by accuracy on the member's own classes, since that is the
  number that the shared model has to beat.
- Fashion-MNIST tuning seeds are scored on held-out training images.

Weaknesses: one tuning seed, so a flat optimum is selected by noise; FedProx's μ is fixed at 0.01; a few selected
rates lie at the edge of their grid; independent starts reuse the rates of the shared start. The first one matters: tuning
the unaligned Fisher baseline again on the final code selected 0.04 in place of 0.08 on the CNN, which raised it from
74.2 to 77.1 and moved fedmerge's gap ratio from 0.50 to 0.59. The later figure is the one reported.

## What the deep task found

With the first Kronecker merge, the pretrained model peaked in round 2 or 3 and then fell, by 14 points at the lowest
learning rate. My first guesses were the member's side: round momentum (removing it gave +1.1) and skewed batch
statistics (journal/design/training-recipe.md). Turning off the gradient step, the pooled classifier or the activation scale
in round 4 gave 58, 50 and 37 against 53, so none of those was the cause.

The standard deviation of the logits gave it away: 0.9, 1.9, 3.2 and 5.9 over the four rounds. The norm of γ in the
last block grew 1.4, 2.9, 3.7 and 3.2 times in the four merges. Unfolding set γ = s √var from a *predicted* variance.
In eval mode any variance cancels, so the published function, the objective and every one-round test were right. But
members train with batch statistics, where γ alone sets the scale, so the prediction's error became real and
compounded. Keeping the members' mean |γ| and deriving the variance from it publishes the same function:

| Task, learning rate, seed | Round 4 before | After |
| --- | --- | --- |
| Pretrained, 0.01, 0 | 53.0 | 71.3 |
| Pretrained, 0.04, 0 | 71.1 | 73.6 |
| Pretrained, 0.04, 1 | 61.8 | 71.9 |
| ResNet-8, 0.05, 0 / 1 | 82.6 / 82.2 | 83.3 / 82.1 |
| CNN, 0.02, 0 / 1 | 82.5 / 81.8 | 82.2 / 81.5 |

Only capping γ at the members' mean gave 69.5 in the second row. The shallow tasks hid the defect completely.

## A high learning rate

The target for the merge alone compares it with FedAvg under the same training, so `fedmerge-plain` takes FedAvg's
tuned learning rate. On the MLP that is 0.2, and the merge peaks in round 3. Seed 0, rounds 1 to 4:

| Merge | Accuracy | Deviation of the logits | Active units in the last hidden layer |
| --- | --- | --- | --- |
| Default | 50.0, 76.9, 80.0, 78.5 | 3.0, 3.9, 5.7, 9.3 | 46%, 25%, 19%, 14% |
| No activation scale | 50.0, 73.5, 79.1, 79.3 | 3.6, 3.5, 4.6, 6.4 | 50%, 22%, 19%, 15% |
| No gradient step | 49.9, 75.0, 79.2, 76.8 | 3.0, 3.9, 5.8, 9.6 | 46%, 25%, 18%, 13% |

The activation scale adds to the growth but is not its only source. My guess is that FedAvg's mean shrinks the weights
in every round, which keeps the next round's SGD stable, and that this merge does not. It is unsolved.

I added the row `fedmerge-no-recipe`, at fedmerge's own learning rate, after seeing `fedmerge-plain` on the reporting
seeds. Both are reported, and the target is judged on the original one. The FedFisher cells were run once on the
reporting seeds before the merge was final (77.4, 72.2, 56.1); I chose nothing from them. The paper's figures and
protocol are quoted from the project's design notes, not checked against the paper.
