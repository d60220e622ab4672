# Continuing a round from an ordinary checkpoint

## Problem

A restarted `Member` forgot its sum of learning rates. It added the drift correction a second time, and the next round
applied the whole correction in a fraction of its steps. It also took the latest version as its base, and the latest
catalog as its rows, whatever the checkpoint had been trained from.

## Where the progress lives

Only the last option was built. The others were rejected by reasoning and by reading torch 2.13.

| Option | Against |
| --- | --- |
| `Member.state_dict()` | `transformers.Trainer` and existing loops would not save it. |
| A file in the state directory, written at each step | It is ahead of a checkpoint that is older than the kill. |
| That file, keyed by the optimizer's step count | SGD has no step count. |
| A buffer of the model | It changes the state dictionary's keys, and peft does not save it. |
| An entry of `optimizer.state`, or a top-level key | `torch.distributed.checkpoint` maps each key of `state` to a parameter, and drops other top-level keys. |
| A string in the first parameter group | A checkpoint of the model alone lacks it. |

The base and the catalog must be known before a checkpoint can be loaded, so those are in the state directory. The first
step compares the start of each parameter with the round's starting point. That tells a checkpoint from another base, one
that `start_round` overwrote, and one without optimizer state from an optimizer that was merely kept between rounds.

`tests/torch/test_member_checkpoints.py` restarts three times, from checkpoints up to three steps old, while the catalog
grows. The update's digest and the next correction equal the uninterrupted ones. Restarted FSDP2 agrees with uninterrupted
DDP to 1e-5.

## Optimizers that keep copies of the weights

Lookahead pulls the weights halfway back to its slow copy, and half of the correction with them. One option runs the
optimizer on uncorrected weights: subtract the correction so far before each step, and add it afterwards. That needs no
knowledge of the state, but fails outside `step`: a schedule-free `eval()` would scale the correction by 1/β, and a manual
Lookahead synchronisation would halve it. So the correction is added to the copies too. They are found by value, because
each library names them differently.

## One row order

`Member` kept label order if the classifier had one row per label, which stopped being true when the catalog grew. An
explicit option would have kept two orders, and updates with a subset of the rows reveal more in the mean step. The rows now
always follow the catalog, and `label_rows` recovers label order in one indexing operation.

## FSDP2

A second, unsharded model would have to come from the member, so `Member` unshards in place: whole parameters, the original
classes, and FSDP's hooks suspended. Everything else then runs unchanged on rank 0. The first attempt swapped the hook
dictionaries, which lost a hook that was registered meanwhile. The second restored a hook that had been removed.

## Failing early

A list of checks would drift from what `finish_round` refuses, so `start_round` creates a real update from 16 samples. The
repeat in the first step first read the loader again, which restarts a loader with persistent workers. It now reuses the
samples.

## The LoRA example

The target was a killed run on two ranks within 1 point of a plain one. The first two comparisons ended 4.9 points higher and 3.0
lower. Accuracy could not tell a fault from noise, so the later ones compare digests. These caused differences:

| Cause | Where | Change |
| --- | --- | --- |
| Each run had its own noise seed. | Benchmark | One seed |
| A killed member started round 2 before `catalog add`, and its uninterrupted counterpart after it. | Benchmark | The catalog changes after the same member's `start_round` in every run. |
| The ranks shared each class's sample limit by order of arrival, which a restart changes. | `Member` | [The lowest hashes of all ranks](member-streams.md#recording) |
| Each rank rounded the first read up to whole batches. | `Member` | The limit is a multiple of 256. |
| The update's statistics are summed in batches that follow the loader's size. | Example | The loader has the size of one backward pass. |
| One backward pass of 32 rounds differently from two of 16. | torch | The single process accumulates two. |

The first version of the two-rank test passed on the faulty code: all of its classes were frequent enough for the uniform sample.

With the last three left, on three layers, the killed run was 0.2 points lower, 1.5 higher, 0.2 lower and 1.7 lower in the four
rounds. With all six removed, on one layer, the models of rounds 1 and 2 were identical. The killed run was then 0.3 higher and 0.8
lower. The suspected cause is the example's stream: `finish_round` reads its start again if a class has no recorded sample, and a
resumed stream skipped that start. `Member` now gets its own copy of the stream. No run has confirmed that this was the cause.
