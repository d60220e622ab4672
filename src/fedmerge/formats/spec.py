"""The model spec: tensors, the layers that they form, and the permutation groups on their axes."""

import math
import os
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Literal, Self

from pydantic import Field, NonNegativeInt, PositiveInt, StringConstraints, model_validator

from fedmerge.errors import InvalidInputError
from fedmerge.formats.backbone import Backbone
from fedmerge.formats.catalog import (
    check_known_classes,
    encode_class_names,
    find_rows,
    match_class_names,
    parse_class_names,
    validate_class_names,
)
from fedmerge.formats.entries import FLOAT_DTYPES, MAX_TENSOR_COUNT, DtypeName
from fedmerge.formats.files import read_text_file, replace_file
from fedmerge.formats.head import ClassTensors, HeadSpec
from fedmerge.formats.output_paths import check_output_path
from fedmerge.formats.schema import Schema, StoredDocument

CLASSIFIER_HINT = (
    "The model's output must be two or more logits of a linear, scaled, weight_norm, 1x1 convolution or "
    "cosine head."
)

Name = Annotated[str, StringConstraints(min_length=1, max_length=256)]
Role = Literal["weight", "bias", "running_mean", "running_var", "buffer"]


class PermutationGroup(Schema):
    """``size`` hidden units that move together."""

    name: Name
    size: PositiveInt


class FrozenGroup(PermutationGroup):
    """Hidden units that keep their order. No segment refers to them; the entry is informational."""

    reason: str


class Segment(Schema):
    """Unit ``u`` of ``group`` owns the ``block_size`` indices from ``offset + u * block_size`` of an axis."""

    offset: NonNegativeInt = 0
    group: Name
    block_size: PositiveInt = 1


class TensorSpec(Schema):
    """One entry of the model's state dictionary.

    ``axes`` is empty, or has one tuple of segments per axis; indices outside all segments never move.
    Every parameter has the role ``weight`` or ``bias``. A tensor with ``tied_to`` is an alias: it is
    published as a copy of that tensor and belongs to no layer.
    """

    name: Name
    shape: tuple[NonNegativeInt, ...]
    dtype: DtypeName
    role: Role
    axes: tuple[tuple[Segment, ...], ...] = ()
    tied_to: Name | None = None

    @property
    def element_count(self) -> int:
        return math.prod(self.shape)

    @property
    def has_importance(self) -> bool:
        return self.role in ("weight", "bias") and self.tied_to is None and self.dtype in FLOAT_DTYPES


class LayerSpec(Schema):
    """Tensors whose importance is normalised together. The other fields are tensor names, unless noted.

    ``linear`` and ``convolution`` layers have a weight of shape (outputs, inputs, *kernel) and carry
    Kronecker factors in a Kronecker update. A ``grouped_convolution`` has the same axis order, and a
    diagonal Fisher like the remaining kinds. ``normalization`` is LayerNorm, GroupNorm and the like;
    ``other`` is any remaining parameter. ``source_layer`` names the layer whose output a ``batch_norm``
    reads directly, and ``is_only_consumer`` says that nothing else reads that output.
    """

    name: Name
    kind: Literal["linear", "convolution", "grouped_convolution", "batch_norm", "normalization", "other"]
    weight: Name | None = None
    bias: Name | None = None
    running_mean: Name | None = None
    running_var: Name | None = None
    epsilon: float = Field(default=1e-5, ge=0)
    source_layer: Name | None = None
    is_only_consumer: bool = False

    @property
    def tensor_names(self) -> tuple[str, ...]:
        return tuple(name for name in (self.weight, self.bias, self.running_mean, self.running_var) if name)

    @property
    def supports_kronecker(self) -> bool:
        return self.kind in ("linear", "convolution")


class SpectralNorm(Schema):
    """The buffers u and v with which a model divides ``weight`` by its largest singular value uᵀ W v.

    W is ``weight`` with ``axis`` moved to the front and the other axes flattened.
    """

    weight: Name
    left_vector: Name
    right_vector: Name
    axis: NonNegativeInt = 0


class ModelSpec(StoredDocument):
    """The architecture that all members of a federation share.

    ``layers`` is in execution order, and ``groups`` in the order of their first producing layer. Every
    tensor with importance belongs to exactly one layer. ``classifier`` names the layer whose weight gives the
    logits, if there is one, and ``head`` describes it unless it is a linear layer whose output is the logits.
    ``class_names`` is the catalog: the class of each of its rows.
    ``retired_class_names`` are those of them that a model of this spec never predicts, in the same order.
    ``backbone`` computes the classifier's features, if the model could be exported.
    """

    format_version: Literal[1] = 1
    tensors: tuple[TensorSpec, ...] = Field(min_length=1, max_length=MAX_TENSOR_COUNT)
    layers: tuple[LayerSpec, ...]
    groups: tuple[PermutationGroup, ...] = ()
    frozen_groups: tuple[FrozenGroup, ...] = ()
    classifier: Name | None = None
    head: HeadSpec | None = Field(default=None, exclude_if=lambda head: head is None)
    class_names: tuple[str, ...] | None = Field(default=None, exclude_if=lambda names: names is None)
    retired_class_names: tuple[str, ...] = Field(default=(), exclude_if=lambda names: not names)
    spectral_norms: tuple[SpectralNorm, ...] = Field(default=(), exclude_if=lambda value: not value)
    backbone: Backbone | None = Field(default=None, exclude_if=lambda value: value is None, repr=False)

    @cached_property
    def tensors_by_name(self) -> dict[str, TensorSpec]:
        return {tensor.name: tensor for tensor in self.tensors}

    @cached_property
    def layers_by_name(self) -> dict[str, LayerSpec]:
        return {layer.name: layer for layer in self.layers}

    @cached_property
    def group_sizes(self) -> dict[str, int]:
        return {group.name: group.size for group in self.groups}

    @cached_property
    def classifier_head(self) -> HeadSpec:
        """``head``, or its equivalent for a plain linear classifier. The spec must have a classifier."""
        layer = self.layers_by_name[str(self.classifier)]
        return self.head or HeadSpec(weight=str(layer.weight), bias=layer.bias)

    @property
    def has_unit_rows(self) -> bool:
        """Whether the classifier divides each row by its norm, as a cosine head does."""
        return self.head is not None and self.head.has_unit_rows

    @cached_property
    def class_tensor_names(self) -> ClassTensors:
        """The tensors with one row per class: the classifier's weight, its other tensors and aliases."""
        names = self.classifier_head.tensor_names if self.classifier else ()
        aliases = (tensor.name for tensor in self.tensors if tensor.tied_to in names)
        return ClassTensors((*names, *aliases), self.head)

    @property
    def class_count(self) -> int:
        if self.classifier is None:
            return 0
        return self.tensors_by_name[self.classifier_head.weight].shape[self.classifier_head.class_axis]

    @property
    def feature_count(self) -> int:
        """The length of each row of the classifier, which the spec must have."""
        return self.tensors_by_name[self.classifier_head.weight].shape[1 - self.classifier_head.class_axis]

    @cached_property
    def backbone_shapes(self) -> dict[str, tuple[int, ...]]:
        """The shapes of the tensors that ``backbone`` may read."""
        return {t.name: t.shape for t in self.tensors if not (t.tied_to or t.name in self.class_tensor_names)}

    @cached_property
    def backbone_cost(self) -> int:
        return self.backbone.estimate_cost(self.backbone_shapes) if self.backbone else 0

    def can_hold_head(self, head: HeadSpec) -> bool:
        """Return whether ``head`` names whole layers of untied parameters, whose shapes agree."""
        names = set(head.tensor_names)
        layers = [layer for layer in self.layers if names.intersection(layer.tensor_names)]
        if (
            sorted(name for layer in layers for name in layer.tensor_names) != sorted(head.tensor_names)
            or head.weight not in (layer.weight for layer in layers)
            or any(tensor.tied_to in names for tensor in self.tensors)
            or any(norm.weight in names for norm in self.spectral_norms)
            or any(item.source_layer == layer.name for item in self.layers for layer in layers)
        ):
            return False
        shape = self.tensors_by_name[head.weight].shape
        is_factored = any(layer.supports_kronecker for layer in layers)
        if len(shape) < 2 or math.prod(shape[2:]) != 1 or 0 in shape or (is_factored and head.class_axis):
            return False
        class_count = shape[head.class_axis]
        return (head.bias is None or self.tensors_by_name[head.bias].shape == (class_count,)) and (
            head.magnitude is None
            or self.tensors_by_name[head.magnitude].shape[:1]
            == (self.tensors_by_name[head.magnitude].element_count,)
            == (class_count,)
        )

    @cached_property
    def encoded_class_names(self) -> bytes:
        """The catalog, as an update with all of its rows names them."""
        return encode_class_names(self.class_names or ()).encode()

    @cached_property
    def retired_rows(self) -> tuple[int, ...]:
        return tuple(find_rows(self.retired_class_names, self.class_names or ()))

    def replace_retired_classes(self, class_names: Collection[str]) -> Self:
        """Return this spec with exactly ``class_names`` retired."""
        check_known_classes(class_names, self.class_names or (), "The catalog")
        selected_names = set(match_class_names(class_names, self.class_names or ()))
        retired_names = tuple(filter(selected_names.__contains__, self.class_names or ()))
        if retired_names == self.retired_class_names:
            return self
        if retired_names == self.class_names:
            raise InvalidInputError("invalid_class_names", "At least one class must stay active.")
        return self._replace_fields(retired_class_names=retired_names)

    def name_classes(self, class_names: Iterable[str]) -> Self:
        """Return this spec with a catalog. ``class_names[i]`` names row i of the classifier."""
        names = parse_class_names(class_names)
        if self.classifier is None:
            raise InvalidInputError("no_classifier", f"The spec has no classifier. {CLASSIFIER_HINT}")
        if len(names) != self.class_count:
            raise InvalidInputError(
                "invalid_class_names",
                f"class_names has {len(names)} names; classifier {self.classifier!r} has "
                f"{self.class_count} rows.",
            )
        return self.resize_classifier(len(names), names)

    def normalize_class_names(self) -> Self:
        """Return this spec with its class names in NFC. Parsing keeps them, since a digest covers them."""
        if self.class_names is None or (names := parse_class_names(self.class_names)) == self.class_names:
            return self
        retired_names = self.retired_class_names and parse_class_names(self.retired_class_names)
        return self._replace_fields(class_names=names, retired_class_names=retired_names)

    def resize_classifier(self, class_count: int, class_names: tuple[str, ...] | None = None) -> Self:
        """Return this spec with ``class_count`` classes, which are ``class_names`` or else unnamed."""
        names = self.class_tensor_names
        tensors = tuple(
            tensor.model_copy(update={"shape": names.resize_shape(tensor.name, tensor.shape, class_count)})
            if tensor.name in names
            else tensor
            for tensor in self.tensors
        )
        retired_names = tuple(filter(set(class_names or ()).__contains__, self.retired_class_names))
        return self._replace_fields(
            tensors=tensors, class_names=class_names, retired_class_names=retired_names
        )

    def _replace_fields(self, **changes: object) -> Self:
        """Unlike ``model_copy``, this validates the result."""
        fields = {name: getattr(self, name) for name in type(self).model_fields} | (self.model_extra or {})
        return self.parse_document(fields | changes, "invalid_spec", "The spec")

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        source = f"The spec file {path}"
        text = read_text_file(path, "invalid_spec", source)
        return cls.parse_document(text, "invalid_spec", source)

    def save(self, path: str | os.PathLike[str]) -> None:
        check_output_path(path)
        with replace_file(Path(path).resolve(), 0o666) as file:
            file.write(f"{self.model_dump_json(indent=1)}\n".encode())

    @model_validator(mode="after")
    def _check_references(self) -> Self:
        for kind, items in (("tensor", self.tensors), ("layer", self.layers), ("group", self.groups)):
            for name, count in Counter(item.name for item in items).items():
                if count > 1:
                    raise ValueError(f"{kind} {name!r} is listed {count} times")
        layer_counts = Counter(name for layer in self.layers for name in layer.tensor_names)
        for tensor in self.tensors:
            self._check_tensor(tensor, layer_counts[tensor.name])
        for layer in self.layers:
            self._check_layer(layer)
        for spectral_norm in self.spectral_norms:
            self._check_spectral_norm(spectral_norm, layer_counts)
        classifier = self.layers_by_name.get(self.classifier or "")
        if self.head is not None:
            if not (classifier and classifier.weight == self.head.weight and self.can_hold_head(self.head)):
                raise ValueError(f"head does not describe the tensors of classifier {self.classifier!r}")
        elif self.classifier is not None and (classifier is None or classifier.kind != "linear"):
            raise ValueError(f"classifier {self.classifier!r} is not a linear layer")
        if self.backbone is not None:
            self.check_backbone(self.backbone)
        if self.class_names is not None:
            self._check_catalog(self.class_names)
        if self.retired_class_names and (
            self.retired_class_names == self.class_names
            or any(row <= previous for previous, row in pairwise((-1, *self.retired_rows)))
        ):
            raise ValueError("retired_class_names must be some, but not all, of class_names, in their order")
        return self

    def check_backbone(self, backbone: Backbone) -> None:
        """Raise ``ValueError`` unless ``backbone`` is valid for this spec's tensors and classifier."""
        if self.classifier is None:
            raise ValueError("a backbone needs a classifier")
        backbone.validate_operations(self.backbone_shapes, self.feature_count)
        if (first := backbone.first_layer) is None:
            return
        shape = backbone.infer_shapes(self.backbone_shapes)[first.operand]
        for name in (first.name, *first.other_names):
            layer = self.layers_by_name.get(name)
            if layer is None or not layer.supports_kronecker:
                raise ValueError(f"first_layer {name!r} is neither a linear layer nor a convolution")
            channel_shape = shape[-1:] if layer.kind == "linear" else shape[1:2]
            is_same_kind = layer.kind == self.layers_by_name[first.name].kind
            if not is_same_kind or channel_shape != self.tensors_by_name[str(layer.weight)].shape[1:2]:
                raise ValueError(f"first_layer {name!r} cannot read an operand of the shape {shape}")

    def _check_catalog(self, class_names: tuple[str, ...]) -> None:
        validate_class_names(class_names, "The spec's class_names")
        if len(class_names) != self.class_count:
            raise ValueError(
                f"class_names has {len(class_names)} names for {self.class_count} classifier rows"
            )
        for name in self.class_tensor_names:
            if (axes := self.tensors_by_name[name].axes) and axes[self.class_tensor_names.get_axis(name)]:
                raise ValueError(f"the rows of {name!r} are named classes, so no group may permute them")

    def _check_tensor(self, tensor: TensorSpec, layer_count: int) -> None:
        if layer_count > 1 or (tensor.has_importance and layer_count == 0):
            raise ValueError(f"tensor {tensor.name!r} belongs to {layer_count} layers, expected 1")
        if tensor.tied_to is not None:
            target = self.tensors_by_name.get(tensor.tied_to)
            if (
                target is None
                or target.tied_to
                or (target.shape, target.dtype) != (tensor.shape, tensor.dtype)
            ):
                raise ValueError(
                    f"tied_to of {tensor.name!r} must name an untied tensor of equal shape and dtype"
                )
        if tensor.axes and len(tensor.axes) != len(tensor.shape):
            raise ValueError(f"tensor {tensor.name!r} has {len(tensor.axes)} axes and shape {tensor.shape}")
        for segments, length in zip(tensor.axes, tensor.shape, strict=False):
            end = 0
            for segment in sorted(segments, key=lambda segment: segment.offset):
                if segment.group not in self.group_sizes:
                    raise ValueError(f"tensor {tensor.name!r} refers to unknown group {segment.group!r}")
                if segment.offset < end:
                    raise ValueError(f"segments of tensor {tensor.name!r} overlap at {segment.offset}")
                end = segment.offset + self.group_sizes[segment.group] * segment.block_size
            if end > length:
                raise ValueError(f"a segment of tensor {tensor.name!r} ends at {end}, past length {length}")

    def _check_spectral_norm(self, norm: SpectralNorm, layer_counts: Counter[str]) -> None:
        weight = self.tensors_by_name.get(norm.weight)
        if not (weight and weight.has_importance and weight.element_count and norm.axis < len(weight.shape)):
            raise ValueError(
                f"spectral norm: {norm.weight!r} is not an untied parameter with axis {norm.axis}"
            )
        row_count = weight.shape[norm.axis]
        for name, size in (
            (norm.left_vector, row_count),
            (norm.right_vector, weight.element_count // row_count),
        ):
            vector = self.tensors_by_name.get(name)
            is_buffer = vector and not (vector.tied_to or layer_counts[name])
            if not (vector and is_buffer and vector.dtype in FLOAT_DTYPES and vector.shape == (size,)):
                raise ValueError(
                    f"spectral norm: {name!r} is not an untied floating-point buffer of size {size}"
                )

    def _check_layer(self, layer: LayerSpec) -> None:
        for name in layer.tensor_names:
            tensor = self.tensors_by_name.get(name)
            if tensor is None or tensor.tied_to or tensor.dtype not in FLOAT_DTYPES:
                raise ValueError(f"{name!r} of layer {layer.name!r} is not an untied floating-point tensor")
        if layer.source_layer is not None and layer.source_layer not in self.layers_by_name:
            raise ValueError(f"layer {layer.name!r} refers to unknown source_layer {layer.source_layer!r}")
        if layer.supports_kronecker:
            shape = self.tensors_by_name[layer.weight].shape if layer.weight else ()
            if len(shape) < 2 or (layer.bias and self.tensors_by_name[layer.bias].shape != shape[:1]):
                raise ValueError(
                    f"layer {layer.name!r} needs a weight (outputs, inputs, ...), bias (outputs,)"
                )


def create_mlp_spec(
    widths: Sequence[int], dtype: DtypeName = "F32", *, class_names: Iterable[str] | None = None
) -> ModelSpec:
    """Describe a multilayer perceptron with ``widths = (inputs, *hidden widths, classes)``.

    The tensors are ``layers.<index>.weight`` of shape (outputs, inputs) and ``layers.<index>.bias``.
    """
    groups = tuple(PermutationGroup(name=f"layers.{i}", size=size) for i, size in enumerate(widths[1:-1]))
    segments = [(), *((Segment(group=group.name),) for group in groups), ()]
    tensors: list[TensorSpec] = []
    layers: list[LayerSpec] = []
    for index, (input_count, output_count) in enumerate(pairwise(widths)):
        name = f"layers.{index}"
        weight, bias = f"{name}.weight", f"{name}.bias"
        shape, axes = (output_count, input_count), (segments[index + 1], segments[index])
        tensors.append(TensorSpec(name=weight, shape=shape, dtype=dtype, role="weight", axes=axes))
        tensors.append(TensorSpec(name=bias, shape=shape[:1], dtype=dtype, role="bias", axes=axes[:1]))
        layers.append(LayerSpec(name=name, kind="linear", weight=weight, bias=bias))
    spec = ModelSpec(tensors=tuple(tensors), layers=tuple(layers), groups=groups, classifier=layers[-1].name)
    return spec if class_names is None else spec.name_classes(class_names)
