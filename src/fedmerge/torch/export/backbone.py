"""Exports the part of a model that computes its classifier's features."""

import logging
import math
from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils._pytree import tree_leaves, tree_map_only

from fedmerge.formats.backbone import Backbone
from fedmerge.formats.reference import MAX_FEATURE_COUNT
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.export.graph import ExportError, Node
from fedmerge.torch.export.recorder import GraphRecorder
from fedmerge.torch.model.head import HeadFunction, OperandRecorder, measure_head
from fedmerge.torch.model.inference import Arguments, prepare_arguments, run_model
from fedmerge.torch.model.operations import CONVOLUTIONS, Call, OperationMode
from fedmerge.torch.model.state import get_state_tensors, isolate_model

logger = logging.getLogger("fedmerge")

_MIN_BATCH_SIZE = 2
_MAX_BATCH_SIZE = 256
_BATCH_ELEMENT_COUNT = 1 << 19
"""Of a batch's largest value, so that it stays near the cache."""


class _FirstLayerRecorder(OperationMode):
    """Keeps the input of the first linear layer or convolution that runs, and the layers that read it."""

    def __init__(self, recorder: GraphRecorder, spec: ModelSpec, tensors: Mapping[str, Tensor]) -> None:
        super().__init__()
        self._recorder = recorder
        self._names = {id(tensors[str(i.weight)]): i.name for i in spec.layers if i.supports_kronecker}
        self.first_layer: tuple[list[str], Node] | None = None
        self._first_call: Call | None = None

    def handle_call(self, call: Call) -> Any:
        name = self._names.get(id(call.get_argument(1, "weight")))
        if name and call.name in ("linear", *CONVOLUTIONS):
            first = self._first_call = self._first_call or call
            if call.name == first.name and call.args[0] is first.args[0]:
                node = self._recorder.get_node(call.args[0])
                names, first_node = self.first_layer = self.first_layer or ([], node)
                if node.index == first_node.index and name not in names:
                    names.append(name)
        return call.run()


def add_backbone(spec: ModelSpec, model: nn.Module, example_input: Any) -> ModelSpec:
    """Return ``spec`` with the backbone of its classifier. Log a warning if that cannot be exported."""
    if spec.classifier is None or all(t.name in spec.class_tensor_names for t in spec.tensors):
        return spec
    with isolate_model(model) as root:
        try:
            backbone = _export_backbone(spec, root, example_input)
        except Exception as error:  # The model's own code can raise any type, for another batch size.
            logger.warning(
                "The spec has no backbone, so the merge cannot measure the class means on reference inputs, "
                "and the first versions may be less accurate. The model cannot be exported: %s",
                error,
            )
            return spec
    return spec.model_copy(update={"backbone": backbone})


def _export_backbone(spec: ModelSpec, model: nn.Module, example_input: Any) -> Backbone:
    if spec.feature_count > MAX_FEATURE_COUNT:
        raise ExportError(
            f"its classifier has {spec.feature_count} features; the limit is {MAX_FEATURE_COUNT}"
        )
    arguments = prepare_arguments(model, example_input)
    examples = [leaf for leaf in tree_leaves(arguments) if isinstance(leaf, Tensor)]
    if len(examples) != 1 or not examples[0].is_floating_point():
        raise ExportError("its input is not one floating-point tensor")
    head = measure_head(model, spec, get_state_tensors(model), example_input)
    generator = torch.Generator().manual_seed(0)

    def record_batch(batch_size: int) -> Backbone:
        batch = torch.rand(batch_size, *examples[0].shape[1:], generator=generator, device="cpu")
        backbone = _record_backbone(spec, model, head, arguments, batch.to(examples[0]))
        spec.check_backbone(backbone)
        return backbone

    backbone = record_batch(_MIN_BATCH_SIZE)
    # A value that left torch, or that was drawn at random, is recorded as a constant.
    if record_batch(_MIN_BATCH_SIZE) != backbone:
        raise ExportError("it draws random numbers in eval mode, or computes outside torch")
    shapes = backbone.infer_shapes(spec.backbone_shapes)
    size = max(math.prod(shapes[index]) for index in backbone.find_dependents(0))
    doubling_count = (_BATCH_ELEMENT_COUNT // size // 2).bit_length()
    return (
        record_batch(min(_MIN_BATCH_SIZE << doubling_count, _MAX_BATCH_SIZE)) if doubling_count else backbone
    )


def _record_backbone(
    spec: ModelSpec, model: nn.Module, head: HeadFunction, arguments: Arguments, batch: Tensor
) -> Backbone:
    tensors = get_state_tensors(model)
    recorder = GraphRecorder(batch, {t.name: tensors[t.name] for t in spec.tensors if not t.tied_to})
    layers, operands = (
        _FirstLayerRecorder(recorder, spec, tensors),
        OperandRecorder(tensors[head.head.weight]),
    )
    backends = [SDPBackend.MATH, *([SDPBackend.FLASH_ATTENTION] if batch.is_cpu else [])]
    with sdpa_kernel(backends), recorder, operands:
        run_model(model, tree_map_only(Tensor, lambda _: batch, arguments), layers)
    if operands.operand is None:
        raise ExportError("it does not reach its classifier")
    features = recorder.get_node(operands.operand).reshape(len(batch), -1, spec.feature_count)
    features = features.average_axes([1]).reshape(len(batch), -1)
    if head.normalizes_operand:
        features /= (features * features).reduce_axes("sum", [1]).apply("sqrt").apply("maximum", 1e-12)
    if spec.head is not None:
        features = _apply_head_scale(recorder, features, head, tensors[head.head.weight])
    return recorder.graph.create_backbone(features, layers.first_layer)


def _apply_head_scale(recorder: GraphRecorder, features: Node, head: HeadFunction, weight: Tensor) -> Node:
    """Multiply by the scale of ``head``. Its learned factors stay functions of the model's tensors."""
    graph, scale = recorder.graph, head.scale
    dependents = {recorder.get_node(weight).index}
    factors: dict[Node, str] = {}
    for index, (operator, operands, _) in enumerate(graph.operations):
        if not dependents.isdisjoint(operands):
            for node in (graph.nodes[operand] for operand in {*operands} - dependents):
                if operator in ("multiply", "divide") and node in recorder.scalars:
                    factors[node] = operator
            dependents.add(index)
    for node, operator in factors.items():
        features, value = features.apply(operator, node.reshape()), recorder.scalars[node]
        scale = scale / value if operator == "multiply" else scale * value
    return features * float(f"{scale:.4g}")  # A fit gave it, and its last digits vary.
