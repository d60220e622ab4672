"""Deciding, on a batch of two samples, which closed-form gradients are valid for a model."""

import math
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

import torch
from torch import Tensor, nn

from fedmerge.torch.data.batches import Batch
from fedmerge.torch.importance.observation import GradientObserver, ObservedCall
from fedmerge.torch.importance.parameter_uses import SampleLayout
from fedmerge.torch.model.gradient_graph import (
    create_leaves,
    find_reached_leaves,
    refuse_reentrant_checkpoints,
)
from fedmerge.torch.model.inference import compute_logits

# Both gradients come from one backward pass, so they differ only by the rounding of one product, which is
# about 1e-3 in TensorFloat-32 and 4e-3 in bfloat16.
RELATIVE_TOLERANCE = 0.02
# A gradient that cancels, such as that of an attention key's bias, consists of rounding errors. Differences
# below this fraction of the model's largest gradient, or below the precision of the pass, are ignored.
NOISE_FRACTION = 1e-5

Layouts = dict[tuple[str, int], SampleLayout]


class ClosedForms(NamedTuple):
    """``invalid_names`` lists the parameters whose closed-form gradient differs from that of autograd."""

    layouts: Layouts
    invalid_names: set[str]


def verify_closed_forms(model: nn.Module, parameters: Mapping[str, Tensor], pair: Batch) -> ClosedForms:
    """Find the sample layout of each use of ``parameters``, and check the gradients that follow from them."""
    leaves = create_leaves(parameters)
    observer = GradientObserver(leaves)
    with torch.enable_grad():
        logits = compute_logits(model, pair, observer, leaves)
    refuse_reentrant_checkpoints(logits)
    layouts = _find_sample_layouts(observer, logits)
    # The estimator never applies a closed form to a parameter with an unobserved use or without a layout.
    skipped_names = observer.unobserved_names | {
        key[0] for observed in observer.calls for key in observed.uses if key not in layouts
    }
    checked = {name: leaves[name] for name in observer.use_counts if name not in skipped_names}
    unseen_names = find_reached_leaves(logits, leaves) - observer.use_counts.keys() - skipped_names
    return ClosedForms(layouts, unseen_names | _compare_gradients(observer, logits, layouts, checked))


def _find_sample_layouts(observer: GradientObserver, logits: Tensor) -> Layouts:
    """Find which indices of each observed output belong to which sample.

    A layout is right if the gradient of one sample's logits is zero on the other sample's indices. This tells
    batch-first from sequence-first tensors, and gives no layout to an output that all samples share.
    """
    candidates = {
        key: list(use.list_layouts(observed.output_shape, 2))
        for observed in observer.calls
        for key, use in observed.uses.items()
    }
    for sample in range(2):

        def discard_layouts(observed: ObservedCall, gradient: Tensor, other: int = 1 - sample) -> None:
            for key in observed.uses:
                candidates[key] = [
                    layout for layout in candidates[key] if not layout.split_samples(gradient)[other].any()
                ]

        probe = torch.zeros_like(logits)
        probe[sample] = torch.linspace(-1, 2, logits.shape[1], device=logits.device)
        observer.backpropagate(logits, probe, discard_layouts, keep_graph=True)
    return {key: layouts[0] for key, layouts in candidates.items() if layouts}


def _compare_gradients(
    observer: GradientObserver, logits: Tensor, layouts: Layouts, leaves: Mapping[str, Tensor]
) -> set[str]:
    """Return the ``leaves`` whose closed-form per-sample gradients do not sum to autograd's gradient."""
    totals: dict[str, Tensor] = {}
    measurements: dict[str, tuple[float, float]] = {}
    noise_fractions = {NOISE_FRACTION}

    def add_closed_forms(observed: ObservedCall, gradient: Tensor) -> None:
        noise_fractions.add(torch.finfo(gradient.dtype).eps)
        for key, use in observed.uses.items():
            if key[0] in leaves:
                for row in use.compute_gradients(gradient, layouts[key], 1):
                    if key[0] not in totals:
                        totals[key[0]] = torch.zeros_like(row[0], dtype=torch.float32)
                    totals[key[0]] += row[0]
                    del row  # It is as large as the parameter, and the next sample's would coexist with it.

    def measure_error(name: str, gradient: Tensor | None) -> Tensor | None:
        """Autograd calls this after all uses. Its result has one element, so no gradient stays in memory."""
        if gradient is None:
            return None
        expected = gradient.flatten().float()
        error = _compute_rms(totals.pop(name).sub_(expected) if name in totals else expected)
        measurements[name] = error, _compute_rms(expected)
        return gradient.new_zeros(()).expand_as(gradient)

    for name, leaf in leaves.items():
        leaf.register_hook(partial(measure_error, name))
    probe = torch.randn(logits.shape, generator=torch.Generator().manual_seed(0), device="cpu").to(logits)
    observer.backpropagate(logits, probe, add_closed_forms, leaves=list(leaves.values()))
    measurements.update({name: (_compute_rms(total), 0.0) for name, total in totals.items()})
    noise = max(noise_fractions) * max((size for _, size in measurements.values()), default=0.0)
    return {name for name, (error, size) in measurements.items() if error > RELATIVE_TOLERANCE * size + noise}


def _compute_rms(values: Tensor) -> float:
    return float(torch.linalg.vector_norm(values)) / math.sqrt(max(len(values), 1))
