# Running a member's model without changing or misreading it

## Problem

Release 0.1.0 restored only the `training` flags and the global generators. `functional_call` swaps a module with
two names twice and restores it in the same order, which left other weights in it. `eval()` folded adapters for
good. A `batch_norm` call that standardises a weight was taken for batch statistics and detached, so the Fisher
was off by 35% to tenfold. Nothing looked at the labels, so multi-label models were merged as classifiers.

## Isolation

Only the last option was built; the others were rejected by reasoning.

| Option | Against |
| --- | --- |
| `deepcopy` | Doubles device memory. Fails on locks and non-leaf attributes. A closure in a hook still reaches the original. |
| `Tensor._lazy_clone` | Private, and changes the storage of the member's own tensors. |
| Copy on write in a dispatch mode | A Python call per operator. It misses writes through NumPy and undeclared ones, such as BatchNorm's. |
| Snapshot in host memory, restored in place | One host copy of the model. |

References are restored after every forward pass, not only at the end. Otherwise a weight that the first pass
caches has no gradient in later ones, and the member's model is scored with the published model's cache. The same
code substitutes tensors by identity, which replaces `functional_call`.

Restoring is not enough for a folding layer: folded, its adapter has a Fisher of 0, and substituted weights lack
the adapter. Such a module stays in training mode, while its children do not. If it calls `functional.dropout`
itself, that dropout stays on.

Two first attempts were wrong. Keeping every module in training mode whose `train()` sets any tensor also caught
modules that only configure noise, so the tensor must now derive from a parameter. And `disable_observer()` writes a
buffer, which was then uploaded; the flag is now substituted per pass.

## Gradients

Three measures, because no single one suffices:

- Batch statistics are detached only if they depend on the model's input. This is the fix for weight standardisation.
- The trace runs every visible call on detached parameters. A parameter that is still in the autograd graph was read
  by a custom or scripted function, and its layer gets no Kronecker factors. A numerical test could not decide this:
  it depends on weights and data, and `derive_spec` and every member's `create_update` must agree.
- The closed forms are compared with autograd on two samples, inside one backward pass. Two separate passes would
  differ through dropout masks and through ReLUs that flip in bfloat16. The reference therefore shares the rewriting
  of `batch_norm` and of attention, which the tests compare with plain autograd.

Eleven `transformers` architectures were run with both releases, in float32 and bfloat16 and with both importance
kinds. All specs were equal, and so were all update digests except BiT's.

## Cost

CPU seconds of a Kronecker `create_update` without a base model, for three alternate runs on one thread. The load
average was up to 47 on 32 cores, so the totals are noisy. The check and the snapshot were timed directly; neither
depends on the sample count. The check's time includes the search for sample layouts, which 0.1.0 also ran.

| Model | Samples | 0.1.0 | Now | Check | Snapshot and restore |
| --- | --- | --- | --- | --- | --- |
| MLP | 2048 | 0.73, 1.14, 0.91 | 0.95, 1.00, 1.15 | 0.04 to 0.18 | 0.01 to 0.02 |
| CNN | 2048 | 5.13, 4.97, 4.52 | 6.04, 5.06, 4.99 | 0.02 to 0.04 | 0.004 |
| ResNet-50 | 32 | 41.5, 32.5, 41.3 | 34.2, 39.0, 39.2 | 2.3 to 2.6 | 0.13 to 0.19 |
| ViT-B/16 | 16 | 43.7, 32.8, 36.4 | 39.6, 42.5, 41.0 | 9.7 to 10.4 | 0.5 to 1.4 |

The check costs as much as 2 to 5 more samples of the large models, out of 2,048 by default. Peak host memory of
ViT-B/16 rose from 3.7-3.9 to 4.1-4.2 GB. No GPU was measured.

## Other tasks

The labels decide most cases. Soft binary labels and regression targets in [0, 1] look alike, so the output decides:
it is close to the labels either with or without a sigmoid. An unnormalised embedding with class labels could be
recognised by outputs that cluster by label while their argmax is wrong. That was not built: an untrained
classifier on separable data looks the same.

## Copies of the model

A member held its model, the snapshot, the base and, from round 2 on, two copies of its drift correction. The base and the correction
are files, so they are now copy-on-write maps. A read-only map would crash a forward pass that changes a tensor. A file that was
replaced or deleted is copied from its first map, as is a tensor with another device, dtype, layout or class order.

`derive_spec` also left a float64 copy in a reference cycle, which only a full garbage collection freed. Whether one ran is one reason why
the peak of `benchmarks.member_scale backbone` varied between 4.1 and 6.3 times the model.

A head of 200,000 x 1,280 still peaked at 7.1 times the model in `RoundTrainer.finish_round`, and now at 4.2, with the same update digest.

- The sums by class were zero pages, but 15% of the rows, scattered, touch every huge page. Classes now get consecutive rows.
- The probe and the calibration curve made several arrays of samples x classes. They now take blocks of rows.
- The check of the closed-form gradients held three arrays of a parameter's size, and now holds two. With the model and its snapshot, those are the remaining peak.

`malloc_trim` after each checked gradient changed a backbone's peak by at most 0.1, and was not kept.
