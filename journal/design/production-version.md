# Which version production gets

**Problem.** The approval test of [version-status.md](version-status.md) was sound, but its inputs and its use were not. Each
row was seen with `Member`s or clients on a local cluster, with algorithm 2 and one seed.

| Case | Before | Now |
| --- | --- | --- |
| Four members; one has reported on version 1 | The untrained version 0 (25%) was deployed as approved | Version 1 (88%), with a warning |
| A quarter of the classes get no training images: 99.1% to 79.0%, on those classes 18% | Approved | Withdrawn |
| Multi-label members: accuracy 35.1% to 42.2%, while the loss rises from 0.114 to 0.184 | Withdrawn, and its repetition too | Approved, as is the next (43.4%, loss 0.197) |
| A withdrawal in the first of a week's four rounds | The empty round after it cost an exchange | Four merges |

Rejected options below were reasoned, not built.

## The initial model and the report count

Version 0 was "the first version with enough reports", which says nothing about its quality. It is now only a reference. It
must stay one, because a pretrained initial model can beat version 1. The same absence would have frozen production at any later
version, so the count now follows the members of the last round, and a majority suffices once the next round is sealed. That
lets two false reports of three decide in a small federation whose other members stay silent for a whole round.

## The classifier's score

The prior lowers exactly the classes that training lacks, in both models, so their loss was invisible. Masking to the member's
classes would hide it too whenever the look-alike is not stocked. The score is now the balanced accuracy among all rows. That
would be unfair to the member's own model, which never learned to suppress other classes, so a report has a second score, with
the prior, for that comparison only. Both come from one forward pass.

## The default score of a `loss_function`

| Option | Result |
| --- | --- |
| The loss, never withdrawing | Ends the loop, but the case above deploys 35% for ever. Kept for losses that are no cross-entropy. |
| 1 - loss / the initial model's loss | 0.84 to 0.74 in that case: still a decrease. |
| The loss after fitting a scale and an offset to the output | Needs dozens of loss evaluations per batch, and corrupts a detector's boxes. |
| The average precision of the arguments of torch's cross-entropies | Chosen. Intercepting the call needs no knowledge of the batch. It is skipped if another loss is called, since it would ignore that term. |

Any score can be wrong, so reports roll back at most twice in a row. One repetition covers an accident.

## The best version

Prototypes disagreed on whether version t refitted beats version t + 1: it won by 5 to 9 points with much data, and it lost by up to 18 with
little. So no fixed preference will do, and even without reports a member compares the two, on training batches.

| Option | Result |
| --- | --- |
| Use the refitted model as the reference of the approval | It would withdraw sound versions, which are the only base for training. |
| Add up the reviews' median changes into one level per model | No extra scoring, but a lucky level would never be measured again. |
| Score the deployed model again beside each new one | Chosen. It costs up to two more passes over the held-out data, and no second model download. |

## An empty round after a withdrawal

The operator's cancellation of a round without an accepted upload returns its entry of the weekly limit. A withdrawal
keeps such a round open, so round numbers go on counting exchanges. Its rollback then shares a round number with an earlier version,
which the evidence check accepts. An upload in transit could have committed with the withdrawn base, so the commit checks the base again.

## Telling a member

A warning would scroll past while days of GPU time are wasted, so `optimizer.step()` raises the error that `finish_round` would
have raised. A permanent long poll needs a shutdown; a short thread that a step starts every 15 s does not.
