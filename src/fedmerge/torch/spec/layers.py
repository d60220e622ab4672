"""The tensors and layers of a traced model: a spec without permutation groups."""

from collections.abc import Iterator, Mapping
from typing import Any

from torch import Tensor, nn

from fedmerge.formats.spec import LayerSpec, ModelSpec, Role, TensorSpec
from fedmerge.torch.model.operations import CONVOLUTIONS
from fedmerge.torch.model.state import get_dtype_name, index_tensor_names
from fedmerge.torch.spec.spectral_norms import list_spectral_norms
from fedmerge.torch.spec.tracing import Operation, Trace, Value

_NORMALIZATIONS = ("batch_statistics_norm", "group_norm", "instance_norm", "layer_norm", "rms_norm")
_FIELD_NAMES: tuple[Role, ...] = ("weight", "bias", "running_mean", "running_var")

Fields = dict[Role, str]


def describe_layers(model: nn.Module, tensors: Mapping[str, Tensor], trace: Trace) -> ModelSpec:
    """Group the state dictionary ``tensors`` into layers, in execution order."""
    first_names = index_tensor_names(tensors)
    layers: dict[str, LayerSpec] = {}
    for name, module, fields in _list_layer_fields(model, tensors, first_names):
        name = name if name not in layers else next(iter(fields.values()))
        layers[name] = LayerSpec.model_validate(
            {"name": name, **fields, **_classify_layer(module, fields, trace)}
        )
    layers_by_weight = {layer.weight: layer for layer in layers.values() if layer.weight}

    def find_producer(value: Value) -> LayerSpec | None:
        """Return the linear or convolutional layer whose only output is ``value``, with units on axis 1."""
        if value.producer is None or value.producer.call.name not in ("linear", *CONVOLUTIONS):
            return None
        weight = value.producer.call.get_argument(1, "weight")
        layer = layers_by_weight.get(weight.tensor_name)
        is_direct = len(weight.consumers) == 1 and value.ndim == weight.ndim
        return layer if layer and layer.kind != "other" and is_direct else None

    for name, layer in layers.items():
        calls = _list_consumers(layer.running_mean, trace) if layer.kind == "batch_norm" else []
        if len(calls) == 1 and (source := find_producer(features := calls[0].inputs[0])):
            is_only_consumer = len(features.consumers) == 1 and features is not trace.logits
            layers[name] = layer.model_copy(
                update={"source_layer": source.name, "is_only_consumer": is_only_consumer}
            )
    positions = {operation: index for index, operation in enumerate(trace.operations)}

    def get_position(layer: LayerSpec) -> int:
        uses = [positions[use] for name in layer.tensor_names for use in _list_consumers(name, trace)]
        return min(uses, default=len(positions))

    roles = {getattr(layer, role): role for layer in layers.values() for role in _FIELD_NAMES}
    classifier = find_producer(trace.logits)
    has_classifier = classifier is not None and classifier.kind == "linear" and trace.logits.shape[1] > 1
    document = {
        "tensors": [
            TensorSpec(
                name=name,
                shape=tuple(tensor.shape),
                dtype=get_dtype_name(tensor),
                role=roles.get(first_names[id(tensor)], "buffer"),
                tied_to=None if first_names[id(tensor)] == name else first_names[id(tensor)],
            )
            for name, tensor in tensors.items()
        ],
        "layers": sorted(layers.values(), key=get_position),
        "classifier": classifier.name if classifier and has_classifier else None,
        "spectral_norms": list_spectral_norms(model, first_names),
    }
    return ModelSpec.parse_document(document, "unsupported_model", "The spec of the model")


def _list_layer_fields(
    model: nn.Module, tensors: Mapping[str, Tensor], first_names: Mapping[int, str]
) -> Iterator[tuple[str, nn.Module, Fields]]:
    """Yield each layer's name, its module and its tensor names by role. A tied tensor is listed once."""
    unassigned = {key: name for key, name in first_names.items() if tensors[name].is_floating_point()}
    for module_name, module in model.named_modules():
        own_tensors = dict(module.named_parameters(recurse=False))
        buffers = dict(module.named_buffers(recurse=False))
        own_tensors.update({role: buffers[role] for role in _FIELD_NAMES[2:] if role in buffers})
        names = {
            key: unassigned.pop(id(tensor)) for key, tensor in own_tensors.items() if id(tensor) in unassigned
        }
        for prefix in ("", "in_proj_"):
            fields = {role: names.pop(prefix + role) for role in _FIELD_NAMES if prefix + role in names}
            if fields:
                yield ".".join(filter(None, (module_name, prefix[:-1]))) or "model", module, fields
        for key, name in names.items():
            yield name, module, {"bias" if "bias" in key else "weight": name}


def _list_consumers(tensor_name: str | None, trace: Trace) -> list[Operation]:
    return trace.state_values[tensor_name].consumers if tensor_name else []


def _classify_layer(module: nn.Module, fields: Fields, trace: Trace) -> dict[str, Any]:
    """Return a layer's ``kind``. It follows from the module's type, unless the trace shows another use.

    The type decides for modules that the traced input did not reach, so that data-dependent control flow
    cannot give two members different layers.
    """
    if trace.untraced_names.intersection(fields.values()):
        return {"kind": "other"}
    calls = [operation.call for name in fields.values() for operation in _list_consumers(name, trace)]

    def is_used_only_as(names: tuple[str, ...], roles: tuple[Role, ...]) -> bool:
        """Tell whether every use is a call in ``names`` whose arguments, from the second, are ``roles``."""
        for call in calls:
            arguments = [call.get_argument(index, role) for index, role in enumerate(roles, 1)]
            if call.name not in names or any(
                (argument is not None) != (role in fields)
                or getattr(argument, "tensor_name", None) != fields.get(role)
                for argument, role in zip(arguments, roles, strict=True)
            ):
                return False
        return True

    if "weight" in fields and is_used_only_as(("linear", *CONVOLUTIONS), ("weight", "bias")):
        is_matrix = trace.state_values[fields["weight"]].ndim == 2
        if isinstance(module, nn.Linear | nn.MultiheadAttention) and is_matrix:
            return {"kind": "linear"}
        if isinstance(module, nn.Conv1d | nn.Conv2d | nn.Conv3d) and not is_matrix:
            return {"kind": "convolution" if module.groups == 1 else "grouped_convolution"}
    if (
        isinstance(module, nn.modules.batchnorm._BatchNorm)
        and "running_mean" in fields
        and is_used_only_as(("batch_norm",), ("running_mean", "running_var", "weight", "bias"))
    ):
        return {"kind": "batch_norm", "epsilon": module.eps}
    is_normalization = calls and all(call.name in _NORMALIZATIONS for call in calls)
    return {"kind": "normalization" if is_normalization else "other"}
