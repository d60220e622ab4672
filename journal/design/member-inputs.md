# Observing the inputs of the training loop

## A loop that normalises

`Member` calls the model on the loaders' batches for the update, the scores and personalisation. If the loop normalised them
first, all three were wrong without a message: 74.4% against 92.5% after one round of a synthetic task.

| Option | Against |
| --- | --- |
| Record the update's samples from the loop whenever its inputs differ | This was built first. Scores and personalisation stayed wrong, and mixup leaves nothing to record. |
| Fit the loop's affine map, and apply it to the loaders | A shuffled, augmented batch cannot be paired with its source, and a production process has no loop. Not built. |
| **Refuse, and name `unpack_batch`** | The test is statistical, because augmentation in the loop must pass. A false refusal stops a job. |

The first test compared two batches' pooled moments. A stream that is sorted by class defeats that, so the reference is now
every sample of the first read, which costs no further read. A sample is an outlier only if it is far from the range of all of
them and from that of its own class. A resumed round is not checked again.

`python -m benchmarks.input_check` makes 1,000 trials per cell, on rendered photographs in batches of 16. The reference has 64
samples, the fewest that `Member` reads from a large loader. The figures are refusals in the first batch / in any batch.

| The loop applies | One threshold (seed 1) | **A wider one for the first three batches (seed 2)** |
| --- | --- | --- |
| (x - 0.45) / 0.225, also with mixup; x / 255 | 1000 / 1000 | 1000 / 1000 |
| 2 x - 1 with mixup | 1000 / 1000 | 987 / 1000 |
| x - 0.45 | 1000 / 1000 | 698 / 1000 |
| Nothing, mixup or noise | 0 / 0 | 0 / 0 |
| Colour jitter with one factor per batch | 12 / 17 | 0 / 0 |
| A quarter of each image erased | 0 / 3 | 0 / 1 |

The wrong guess was that a batch's samples are independent. An augmentation on the GPU often draws one factor for all of them.

The first report of a refused program precedes its loop. Holding back reports until a loop has passed would silence a member
that only reviews, so the refusal discards the round instead, and the corrected program reports again.

## A hook that copies do not have

`torch.jit.script` compiles a module's forward hooks, and failed on this one. Copies and pickles kept it for ever.

| Option | Against, from reading torch 2.13 |
| --- | --- |
| A global module hook | It slows every module call, its pre-hook gets no keyword arguments, and `torch.compile` warns. |
| A hook dictionary that hides the entry | Replacing the dictionary breaks the handles of other hooks. |
| The module's `_compiled_call_impl`, which pickling omits | `model.compile()` overwrites it. |
| **`__getstate__` and `__prepare_scriptable__` on the instance** | The `__deepcopy__` of a parametrized root module bypasses them, and gets a hook that does nothing. |
