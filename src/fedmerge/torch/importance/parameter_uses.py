"""Per-sample gradients of a parameter, from the input and the output gradient of a call that reads it."""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn import functional, grad

from fedmerge.torch.model.operations import CONVOLUTIONS, Call


class SampleLayout(NamedTuple):
    """Each sample owns ``row_count`` indices of ``axis``: adjacent ones, or else every batch-size-th."""

    axis: int
    row_count: int
    is_contiguous: bool

    def split_samples(self, tensor: Tensor) -> Tensor:
        """Return a view with a new first axis that indexes the samples."""
        lengths = (-1, self.row_count) if self.is_contiguous else (self.row_count, -1)
        return torch.unflatten(tensor, self.axis, lengths).movedim(self.axis + lengths.index(-1), 0)


def _expand_option(call: Call, index: int, keyword: str, default: int) -> list[int]:
    """Return a convolution's option with one value per spatial axis."""
    value = call.get_argument(index, keyword, default)
    values = [value] if isinstance(value, int) else list(value)
    return values * (call.get_argument(1, "weight").ndim - 2) if len(values) == 1 else values


def _list_kernel_spans(call: Call) -> list[int]:
    kernel, dilations = call.get_argument(1, "weight").shape[2:], _expand_option(call, 5, "dilation", 1)
    return [dilation * (length - 1) + 1 for dilation, length in zip(dilations, kernel, strict=True)]


def _pad_asymmetric_input(call: Call, features: Tensor) -> tuple[Tensor, list[int]]:
    """Return a convolution's input and its symmetric padding. Only ``padding="same"`` can be asymmetric."""
    padding, spans = call.get_argument(4, "padding", 0), _list_kernel_spans(call)
    if not isinstance(padding, str):
        return features, _expand_option(call, 4, "padding", 0)
    totals = [span - 1 if padding == "same" else 0 for span in spans]
    remainders = [amount for total in reversed(totals) for amount in (0, total % 2)]
    return functional.pad(features, remainders), [total // 2 for total in totals]


def unfold_patches(call: Call, features: Tensor) -> Tensor:
    """Return a view [N, *output positions, C, *kernel] of the padded input [N, C, ...] of a convolution."""
    features, padding = _pad_asymmetric_input(call, features)
    if any(padding):
        features = functional.pad(features, [amount for amount in reversed(padding) for _ in range(2)])
    spans, dilations = _list_kernel_spans(call), _expand_option(call, 5, "dilation", 1)
    for axis, (span, stride) in enumerate(zip(spans, _expand_option(call, 3, "stride", 1), strict=True), 2):
        features = features.unfold(axis, span, stride)
    key: list[Any] = [..., *(slice(None, None, dilation) for dilation in dilations)]
    return features[tuple(key)].movedim(1, 1 + len(spans))


@dataclass(frozen=True)
class ParameterUse:
    """One call's use of a parameter that is broadcast over the output with the shape ``broadcast_shape``.

    The gradient is the sum, over the broadcast axes, of the output gradient times ``compute_factor()``.
    """

    parameter: Tensor
    broadcast_shape: tuple[int, ...]
    compute_factor: Callable[[], Tensor] | None = None

    def list_layouts(self, output_shape: Sequence[int], batch_size: int) -> Iterator[SampleLayout]:
        for axis, (length, own_length) in enumerate(zip(output_shape, self.broadcast_shape, strict=True)):
            if own_length == 1 and length and length % batch_size == 0:
                yield SampleLayout(axis, length // batch_size, True)
                yield SampleLayout(axis, length // batch_size, False)

    def compute_gradients(
        self, output_gradient: Tensor, layout: SampleLayout, chunk_size: int
    ) -> Iterator[Tensor]:
        """Yield float32 [chunk_size, parameter elements] for consecutive samples."""
        product = output_gradient.float()
        if self.compute_factor is not None:
            product = product * self.compute_factor()
        for chunk in layout.split_samples(product).split(chunk_size):
            yield chunk.sum_to_size(len(chunk), *self.broadcast_shape).reshape(len(chunk), -1)

    def add_squares(
        self, total: Tensor, output_gradient: Tensor, layout: SampleLayout, chunk_size: int
    ) -> None:
        """Add the squared per-sample gradients to ``total`` [parameter elements]."""
        add_squared_rows(total, self.compute_gradients(output_gradient, layout, chunk_size))


def add_squared_rows(total: Tensor, chunks: Iterator[Tensor]) -> None:
    for chunk in chunks:
        if len(chunk) == 1:
            total.addcmul_(chunk[0], chunk[0])
        else:
            total += chunk.square().sum(dim=0)


@dataclass(frozen=True, kw_only=True)
class LinearUse(ParameterUse):
    """A sample's gradient is Σ g xᵀ over its rows."""

    features: Tensor

    def _split_rows(self, tensor: Tensor, layout: SampleLayout) -> Tensor:
        return layout.split_samples(tensor).flatten(1, -2).float()

    def compute_gradients(
        self, output_gradient: Tensor, layout: SampleLayout, chunk_size: int
    ) -> Iterator[Tensor]:
        gradients, rows = self._split_rows(output_gradient, layout), self._split_rows(self.features, layout)
        for gradient_chunk, row_chunk in zip(
            gradients.split(chunk_size), rows.split(chunk_size), strict=True
        ):
            yield (gradient_chunk.mT @ row_chunk).flatten(1)

    def add_squares(
        self, total: Tensor, output_gradient: Tensor, layout: SampleLayout, chunk_size: int
    ) -> None:
        if math.prod(layout.split_samples(output_gradient).shape[1:-1]) > 1:
            super().add_squares(total, output_gradient, layout, chunk_size)
        else:  # With one row per sample, Σ (g xᵀ)² = (g²)ᵀ x².
            gradients, rows = (
                self._split_rows(output_gradient, layout),
                self._split_rows(self.features, layout),
            )
            total.view(self.parameter.shape).addmm_(gradients[:, 0].square().T, rows[:, 0].square())


@dataclass(frozen=True, kw_only=True)
class ConvolutionUse(ParameterUse):
    """A sample's gradient is Σ g xᵀ over its output positions, where x is the input patch."""

    call: Call

    def list_layouts(self, output_shape: Sequence[int], batch_size: int) -> Iterator[SampleLayout]:
        return (layout for layout in super().list_layouts(output_shape, batch_size) if layout.axis == 0)

    def compute_gradients(
        self, output_gradient: Tensor, layout: SampleLayout, chunk_size: int
    ) -> Iterator[Tensor]:
        # With each sample's channels as separate groups, one weight gradient holds those of all samples.
        features, padding = _pad_asymmetric_input(self.call, self.call.args[0])
        gradients, features = layout.split_samples(output_gradient), layout.split_samples(features)
        compute_weight_gradient = getattr(grad, f"{self.call.name}_weight")
        for gradient, images in zip(gradients.split(chunk_size), features.split(chunk_size), strict=True):
            yield compute_weight_gradient(
                images.transpose(0, 1).flatten(1, 2).float(),
                (len(images) * len(self.parameter), *self.parameter.shape[1:]),
                gradient.transpose(0, 1).flatten(1, 2).float(),
                _expand_option(self.call, 3, "stride", 1),
                padding,
                _expand_option(self.call, 5, "dilation", 1),
                len(images) * self.call.get_argument(6, "groups", 1),
            ).reshape(len(images), -1)


def _remove_affine(call: Call, weight_index: int) -> Call:
    """Return a normalisation call without its weight and bias, which are its last tensor arguments."""
    args = tuple(
        None if index >= weight_index and isinstance(value, Tensor) else value
        for index, value in enumerate(call.args)
    )
    kwargs = {key: None if key in ("weight", "bias") else value for key, value in call.kwargs.items()}
    return replace(call, args=args, kwargs=kwargs)


# The index of the weight argument, and whether it applies to axis 1 instead of the last axes.
_NORMALIZATIONS = {
    "batch_norm": (3, True),
    "batch_statistics_norm": (3, True),
    "instance_norm": (3, True),
    "group_norm": (2, True),
    "layer_norm": (2, False),
    "rms_norm": (2, False),
}


def list_uses(call: Call, output: Tensor) -> list[ParameterUse]:
    """Describe each argument of ``call`` whose per-sample gradient has a closed form."""

    def align_right(tensor: Tensor) -> tuple[int, ...]:
        return (1,) * (output.ndim - tensor.ndim) + tuple(tensor.shape)

    def align_channels(length: int) -> tuple[int, ...]:
        return (1, length) + (1,) * (output.ndim - 2)

    uses: list[ParameterUse] = []
    bias: Any = None
    name, features = call.name, call.args[0] if call.args else None
    if not isinstance(features, Tensor) or output.ndim == 0:
        return uses
    if name == "linear" or name in CONVOLUTIONS:
        weight, bias = call.get_argument(1, "weight"), call.get_argument(2, "bias")
        if name == "linear" and weight.ndim == 2 and (bias is None or bias.shape == weight.shape[:1]):
            shape = (1,) * (output.ndim - 1) + (len(weight),)
            uses.append(LinearUse(weight, shape, features=features))
        elif name != "linear" and output.ndim == weight.ndim:
            shape = align_channels(len(weight))
            uses.append(ConvolutionUse(weight, shape, call=call))
        else:
            return uses
    elif name in _NORMALIZATIONS:
        index, is_per_channel = _NORMALIZATIONS[name]
        weight = call.get_argument(index, "weight")
        bias = None if name == "rms_norm" else call.get_argument(index + 1, "bias")
        if weight is None:
            return uses
        shape = align_channels(len(weight)) if is_per_channel else align_right(weight)
        uses.append(ParameterUse(weight, shape, _remove_affine(call, index).run))
    elif name == "prelu":
        weight = call.get_argument(1, "weight")
        uses.append(ParameterUse(weight, align_channels(weight.numel()), lambda: features.clamp(max=0)))
    elif name in ("add", "add_", "mul") and not call.kwargs and len(call.args) == 2:
        for operand, other in (call.args, call.args[::-1]):
            if isinstance(operand, Tensor):
                factor = (lambda other=other: other) if name == "mul" else None
                uses.append(ParameterUse(operand, align_right(operand), factor))
    elif name in ("expand", "repeat") and all(
        own in (1, length) for own, length in zip(align_right(features), output.shape, strict=True)
    ):
        uses.append(ParameterUse(features, align_right(features)))
    if bias is not None:
        uses.append(ParameterUse(bias, shape))
    return uses
