"""Calling a member's model: its arguments and its logits."""

from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from itertools import chain
from typing import Any

import numpy as np
import torch
from numpy.typing import ArrayLike
from torch import Tensor, nn
from torch.ao.quantization import FakeQuantizeBase
from torch.utils._pytree import tree_leaves, tree_map_only

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.torch.data.batches import LOSS_FUNCTION_HINT, Batch, convert_inputs
from fedmerge.torch.model.batch_statistics import SharedStatistics
from fedmerge.torch.model.margins import call_without_margin, find_label_parameter
from fedmerge.torch.model.operations import OperationMode
from fedmerge.torch.model.snapshots import preserve_attributes
from fedmerge.torch.model.state import convert_to_numpy, get_first_parameter

Arguments = tuple[tuple[Any, ...], dict[str, Any]]
ModelFunction = Callable[..., Tensor]
"""Takes a model, followed by ``Arguments``."""


def prepare_arguments(model: nn.Module, inputs: Any) -> Arguments:
    """Return the model's arguments for a tensor, a sequence of positional or a mapping of keyword inputs.

    Tensors are copied, since a model may modify its input, to the model's device and floating-point dtype.
    """
    parameter = get_first_parameter(model)

    def convert(tensor: Tensor) -> Tensor:
        dtype = parameter.dtype if tensor.is_floating_point() else tensor.dtype
        return tensor.detach().to(parameter.device, dtype, copy=True)

    return split_inputs(tree_map_only(Tensor, convert, convert_inputs(inputs)))


def split_inputs(inputs: Any) -> Arguments:
    if isinstance(inputs, dict):
        return (), inputs
    return (tuple(inputs) if isinstance(inputs, tuple | list) else (inputs,)), {}


def extract_logits(output: Any) -> Tensor:
    """Return the output itself, its ``logits`` attribute or key, or its first element."""
    logits = output.get("logits") if isinstance(output, Mapping) else getattr(output, "logits", output)
    if isinstance(logits, tuple | list) and logits:
        logits = logits[0]
    if not isinstance(logits, Tensor):
        raise InvalidInputError(
            "unsupported_output",
            f"The model returned {type(output).__name__}; expected a tensor, or an object with logits. "
            f"{LOSS_FUNCTION_HINT}",
        )
    return logits


def expand_logits(logits: Tensor, row_count: int) -> Tensor:
    """Return logits [row_count, classes]. The single logit z of a binary classifier becomes (0, z)."""
    if tuple(logits.shape) in ((row_count,), (row_count, 1)) or (row_count, logits.ndim) == (1, 0):
        return nn.functional.pad(logits.reshape(row_count, 1), (1, 0))
    if row_count == 1 and logits.ndim == 1:  # The model squeezed a batch of size 1.
        return logits[None]
    if logits.ndim < 2 or logits.numel() != row_count * logits.shape[1] or len(logits) != row_count:
        raise InvalidInputError(
            "unsupported_output",
            f"The model returned logits of shape {list(logits.shape)} for {row_count} samples; "
            f"expected [{row_count}, class count]. {LOSS_FUNCTION_HINT}",
        )
    return logits.flatten(1)


def create_autocast_context(model: nn.Module) -> AbstractContextManager[Any]:
    """A model that mixes 16-bit parameters with others needs autocast, as its training does."""
    dtypes = {parameter.dtype for parameter in model.parameters() if parameter.is_floating_point()}
    for dtype in (torch.bfloat16, torch.float16):
        if dtypes > {dtype}:
            return torch.autocast(get_first_parameter(model).device.type, dtype, cache_enabled=False)
    return nullcontext()


def run_model(
    model: nn.Module,
    arguments: Arguments,
    mode: OperationMode | None = None,
    substitutes: Mapping[str, Tensor] | None = None,
    function: ModelFunction | None = None,
    statistics: SharedStatistics | None = None,
) -> Tensor:
    """Return the isolated model's output under ``mode``, with ``substitutes`` for its tensors, by name.

    Attributes that the pass sets are discarded, so that no later pass reads a tensor that this one cached.
    ``function`` replaces the call of the model. A model that needs labels gives its logits without a margin.
    """
    args, kwargs = arguments
    if function is None and (label_parameter := find_label_parameter(model, args, kwargs)):
        function = partial(call_without_margin, label_parameter)
    replacements = {}
    if substitutes:
        tensors = chain(
            model.named_parameters(remove_duplicate=False), model.named_buffers(remove_duplicate=False)
        )
        replacements = {id(tensor): substitutes[name] for name, tensor in tensors if name in substitutes}
    for module in model.modules():
        if isinstance(module, FakeQuantizeBase):  # Its observer would recalibrate in eval mode too.
            replacements[id(module.observer_enabled)] = module.observer_enabled.new_zeros(1)
    if mode is not None:
        mode.mark_sources(tree_leaves(arguments))
    with (
        preserve_attributes(model, replacements),
        create_autocast_context(model),
        mode or nullcontext(),
        statistics or nullcontext(),
    ):
        output = model(*args, **kwargs) if function is None else function(model, *args, **kwargs)
    return extract_logits(output)


def compute_logits(
    model: nn.Module,
    batch: Batch,
    mode: OperationMode | None = None,
    substitutes: Mapping[str, Tensor] | None = None,
) -> Tensor:
    """Return the logits [N, classes] under ``mode``, with ``substitutes`` for the model's own tensors."""
    statistics = None
    if batch.statistics_inputs is not None:
        statistics = SharedStatistics()
        run_model(
            model, prepare_arguments(model, batch.statistics_inputs), None, substitutes, statistics=statistics
        )
        statistics.is_measuring = False
    output = run_model(
        model, prepare_arguments(model, batch.inputs), mode, substitutes, statistics=statistics
    )
    return expand_logits(output, len(batch))


def convert_class_counts(class_counts: ArrayLike | Tensor) -> Array:
    if isinstance(class_counts, Mapping):  # A Counter omits absent classes, so the class count is unknown.
        raise InvalidInputError(
            "invalid_class_counts",
            f"class_counts is a {type(class_counts).__name__}; expected a sequence indexed by class, "
            "such as numpy.bincount(labels, minlength=class_count).",
        )
    return convert_to_numpy(class_counts) if isinstance(class_counts, Tensor) else np.asarray(class_counts)


def add_log_prior(logits: Tensor, log_prior: Array | None) -> Array:
    """Return ``logits`` [N, C] plus ``log_prior`` [C], in float32 and in host memory."""
    values = convert_to_numpy(logits.float())
    if log_prior is not None:
        if len(log_prior) != values.shape[1]:
            raise InvalidInputError(
                "invalid_class_counts",
                f"class_counts has {len(log_prior)} entries; the model has {values.shape[1]} classes.",
            )
        values += log_prior
    return values
