"""Deriving a model's spec: trace it, find the permutation groups, and prove them."""

import operator
from collections import Counter
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any

from torch import nn

from fedmerge.formats.catalog import parse_class_names
from fedmerge.formats.spec import FrozenGroup, ModelSpec, PermutationGroup
from fedmerge.torch.data.batches import LOSS_FUNCTION_HINT
from fedmerge.torch.export.backbone import add_backbone
from fedmerge.torch.model.inference import ModelFunction, prepare_arguments
from fedmerge.torch.model.losses import (
    LossFunction,
    call_loss_function,
    collect_outputs,
    refuse_classifier_options,
)
from fedmerge.torch.model.margins import create_placeholder_labels, find_label_parameter
from fedmerge.torch.model.state import get_state_tensors, isolate_model
from fedmerge.torch.spec.heads import add_head
from fedmerge.torch.spec.layers import describe_layers
from fedmerge.torch.spec.proof import find_invalid_groups
from fedmerge.torch.spec.tracing import Trace, trace_model, trace_training_pass
from fedmerge.torch.spec.unit_rules import UnitFlow
from fedmerge.torch.spec.units import Axes, UnitPartition

_PRODUCING_KINDS = ("linear", "convolution", "grouped_convolution")
_INPUT_NOTE = (
    f"example_input must be the model's input, with a batch axis and without labels. {LOSS_FUNCTION_HINT}"
)
_BATCH_NOTE = "With loss_function, example_input must be one item of the loader."


def derive_spec(
    model: nn.Module,
    example_input: Any,
    *,
    class_names: Iterable[str] | None = None,
    loss_function: LossFunction | None = None,
) -> ModelSpec:
    """Describe the tensors, layers and permutation groups of ``model``, which is left unchanged.

    ``example_input`` is one batch without labels: a tensor, a tuple of positional or a dictionary of
    keyword arguments. ``class_names`` is the catalog: the class of each of the model's logits. With
    ``loss_function``, which is that of ``create_update``, ``example_input`` is one item of the loader.

    Every group is verified numerically. Hidden units that must keep their order are listed in
    ``frozen_groups``, each with its reason. A classifier's backbone is exported for inputs of the example's
    shape; a warning is logged if that is impossible.
    """
    names = None if class_names is None else parse_class_names(class_names)
    if loss_function is not None:
        refuse_classifier_options(class_names=names)
        function = partial(collect_outputs, partial(call_loss_function, loss_function))
        return _derive_architecture(model, ((example_input,), {}), function)
    spec = add_backbone(_derive_architecture(model, example_input), model, example_input)
    return spec if names is None else spec.name_classes(names)


def _derive_architecture(
    model: nn.Module, example_input: Any, function: ModelFunction | None = None
) -> ModelSpec:
    with isolate_model(model) as root:
        tensors = get_state_tensors(root)
        try:
            trace = trace_model(root, tensors, example_input, function)
        except (TypeError, ValueError, RuntimeError) as error:
            error.add_note(_BATCH_NOTE if function else _INPUT_NOTE)
            raise
        layer_trace, head_input = trace, None
        if function is None:
            head_input, example_input = example_input, prepare_arguments(root, example_input)
            if label_parameter := find_label_parameter(root, *example_input):
                example_input[1][label_parameter] = create_placeholder_labels(example_input)
            function = partial(collect_outputs, operator.call)
            trace = trace_model(root, tensors, example_input, function)
        has_logits = sum(length > 1 for length in layer_trace.logits.shape[1:]) <= 1
        layout = describe_layers(root, tensors, layer_trace if has_logits else trace)
        if has_logits and head_input is not None:
            layout = add_head(layout, root, tensors, layer_trace, head_input)
        flow = UnitFlow(trace)
        axes = {name: flow.state_axes[name] for name in trace.reached_names}
        for tensor in layout.tensors:
            if tensor.has_importance and tensor.name not in axes:
                # An auxiliary head or an expert reads hidden units in other passes. Its shape is the only
                # evidence of which ones, and moving them without it would corrupt it.
                reason = f"the example input does not reach {tensor.name!r}, which may share these units"
                flow.freeze_lengths(tensor.shape, reason)
        _add_training_pass(flow, trace, trace_training_pass(root, tensors, example_input, function))
        partition = flow.partition_units(axis for tensor_axes in axes.values() for axis in tensor_axes)
        spec = _add_groups(layout, axes, partition, {})
        invalid_groups = find_invalid_groups(root, spec, example_input, function)
        return _add_groups(layout, axes, partition, invalid_groups) if invalid_groups else spec


def _add_training_pass(flow: UnitFlow, trace: Trace, training_trace: Trace | None) -> None:
    """Freeze the units of the outputs and the tensors that exist only in training mode.

    A pass with neither differs by a regulariser, whose noise would freeze units that it treats alike.
    """
    if training_trace is None:
        return
    names = sorted({*training_trace.reached_names} - {*trace.reached_names})
    skips_layers = training_trace.reached_names != trace.reached_names
    has_other_sources = (
        not skips_layers and training_trace.list_output_sources() != trace.list_output_sources()
    )
    if names or has_other_sources or training_trace.logits.shape != trace.logits.shape:
        flow.add_trace(training_trace)
    for name in names:
        flow.freeze_axes(flow.state_axes[name], f"{name!r} reads these units only in training mode")


def _name_groups(layout: ModelSpec, axes: dict[str, Axes], partition: UnitPartition) -> dict[int, str]:
    """Name and order the groups by their first producing layer, or else by the first layer that has them."""
    candidates = [
        (position, layer, axis)
        for position, layer in enumerate(layout.layers)
        for name in layer.tensor_names
        for axis in axes.get(name, ())
    ]
    produced = [
        (position, layer, axes[layer.weight][0])
        for position, layer in enumerate(layout.layers)
        if layer.kind in _PRODUCING_KINDS and layer.weight in axes
    ]
    names: dict[int, tuple[int, str]] = {}
    group_counts: Counter[str] = Counter()
    for position, layer, axis in produced + candidates:
        for label in dict.fromkeys(partition.labels[axis].tolist()):
            if label >= 0 and label not in names:
                suffix = f":{group_counts[layer.name]}" if group_counts[layer.name] else ""
                names[label] = position, layer.name + suffix
                group_counts[layer.name] += 1
    return {label: name for label, (_, name) in sorted(names.items(), key=lambda item: item[1][0])}


def _add_groups(
    layout: ModelSpec, axes: dict[str, Axes], partition: UnitPartition, invalid_groups: Mapping[str, str]
) -> ModelSpec:
    all_names = _name_groups(layout, axes, partition)
    names = {label: name for label, name in all_names.items() if name not in invalid_groups}
    tensors = []
    for tensor in layout.tensors:
        segments = tuple(
            partition.list_segments(axis, names) for axis in axes.get(tensor.tied_to or tensor.name, ())
        )
        tensors.append(tensor.model_copy(update={"axes": segments if any(segments) else ()}))
    frozen_groups = [
        FrozenGroup(name=name, size=partition.sizes[label], reason=invalid_groups[name])
        for label, name in all_names.items()
        if name in invalid_groups
    ]
    for layer in layout.layers:
        weight_axes = axes.get(layer.weight or "", [])
        # Any other matrix, such as an LSTM's, is reported only if none of its axes moves.
        has_no_groups = all((partition.labels[axis] < 0).all() for axis in weight_axes)
        if (
            len(weight_axes) > 1
            and layer.name != layout.classifier
            and (layer.kind in _PRODUCING_KINDS or has_no_groups)
        ):
            frozen_groups += [
                FrozenGroup(name=layer.name, size=size, reason=reason)
                for reason, size in Counter(partition.reasons[weight_axes[0]]).items()
                if reason and size > 1
            ]
    return ModelSpec(
        tensors=tuple(tensors),
        layers=layout.layers,
        groups=tuple(
            PermutationGroup(name=name, size=partition.sizes[label]) for label, name in names.items()
        ),
        frozen_groups=tuple(frozen_groups),
        classifier=layout.classifier,
        head=layout.head,
        spectral_norms=layout.spectral_norms,
    )
