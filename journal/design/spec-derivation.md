# Deriving permutation groups from a PyTorch model

## Problem

The merge reorders hidden units. A wrong group silently corrupts every published model, and a missing group
only costs alignment. So the derivation must be conservative, and it must work on models that members did not
write for us.

## Tracing

| Option | Result |
| --- | --- |
| `torch.fx.symbolic_trace` | Traced the plain test ResNet. Failed on the `transformers` ResNet (control flow on a shape), on the `transformers` ViT (unpacking a shape) and on a small transformer (`len`). |
| Module hooks | Not built: they do not see `+`, `cat` or `view`, which define the groups. |
| `TorchDispatchMode` | Not built: `linear` and attention arrive decomposed, and differently per backend. |
| `TorchFunctionMode` | Chosen. It traced all 17 test architectures, and importance estimation uses the same interception. |

`nn.MultiheadAttention` reaches the mode as one opaque call. The mode splits it into `linear` calls around
torch's own function with identity projections. That doubles the projections' arithmetic, but no mask rule
is reimplemented.

## Union-find over units, not over axes

With one label per axis, concatenation needs segment lists, `chunk` must split a label after it has been
united, and attention heads must coarsen one. Each is a special case. With one id per index they all become
array operations (concatenate, slice, unite a row), and one rule yields the groups: two units are
interchangeable if they occur equally often on every traced axis. Groups that segments cannot express are
frozen afterwards.

Two heuristics remain. They affect only which groups are found, because the proof follows:

- When an axis is split, the outermost new axis keeps the units, except that a leading axis of length 3 or
  less among three is taken to select query, key and value.
- A spec cannot nest permutations. GroupNorm moves whole groups if there are more groups than channels in
  each, and otherwise the channels inside each group. I did not measure the effect on accuracy.

## Proof

All parameters are randomised, not only biases and normalisation tensors: a zero-initialised classifier would
hide every error. Each permutation is a single cycle, so no unit stays in place, even in a group of two. The
model's own float32 casts are overridden, which allows a tolerance of 1e-10.

A wrong first decision: parameters that the trace does not reach simply kept their order. The proof cannot
object, since it runs the same eval pass. But an auxiliary head or an unreached expert reads a stream that
did move, so the merge would corrupt it. Now every axis with a length that occurs in such a parameter is
frozen. The cost: an unused mask token freezes a transformer's residual stream.

## Results

| Pretrained model | Groups | Frozen | Largest float32 logit change after permuting all groups |
| --- | --- | --- | --- |
| `microsoft/resnet-50` | 37 | 0 | 5.7e-6 |
| `google/vit-base-patch16-224` | 25 | 0 | 4.8e-6 |

Before the rule for unreached parameters, random `transformers` configurations of EfficientNet, MobileNetV2,
RegNet, DINOv2, ConvNeXt V2, BEiT, MobileViT, BiT and PoolFormer had no frozen group, and both kinds of
update validated. Swin's heads are frozen by a reshape; its other 16 groups are found.
