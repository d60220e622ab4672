"""The numerical check that permuting a group leaves the model's function unchanged."""

import copy
import math
from collections import UserDict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from itertools import chain
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_map, tree_map_only

from fedmerge.formats.spec import ModelSpec, TensorSpec
from fedmerge.torch.model.inference import ModelFunction, prepare_arguments, run_model
from fedmerge.torch.model.operations import Call, OperationMode
from fedmerge.torch.model.state import get_first_parameter, use_fixed_seeds

# Reordered float64 sums differ by about 1e-15, and a wrong permutation by more than 1e-6.
RELATIVE_TOLERANCE = 1e-10
_MAX_OUTPUT_SCALE = 1e3  # A mask value or an id in one output must not set the tolerance of the others.


class _Float64Mode(OperationMode):
    """Overrides the model's own casts, such as a softmax in float32, whose rounding would hide errors."""

    def handle_call(self, call: Call) -> Any:
        if call.name in ("float", "half", "bfloat16"):
            return call.args[0].double()
        args, kwargs = tree_map_only(
            torch.dtype,
            lambda dtype: torch.float64 if dtype.is_floating_point else dtype,
            (call.args, call.kwargs),
        )
        return tree_map_only(Tensor, _promote_tensor, replace(call, args=args, kwargs=kwargs).run())


def _promote_tensor(tensor: Tensor) -> Tensor:
    return tensor.double() if tensor.is_floating_point() else tensor


def _map_tensors(function: Callable[[Tensor], Tensor], tree: Any) -> Any:
    """Unlike ``tree_map``, this descends into a ``UserDict``, such as a ``BatchFeature``."""

    def convert_leaf(leaf: Any) -> Any:
        if isinstance(leaf, UserDict):
            leaf = copy.copy(leaf)
            leaf.data = _map_tensors(function, leaf.data)
        return function(leaf) if isinstance(leaf, Tensor) else leaf

    return tree_map(convert_leaf, tree)


def _randomize_tensor(spec: TensorSpec, tensor: Tensor, generator: torch.Generator) -> Tensor:
    """Return random values that keep activations near unit scale. Zeros and ones would hide a wrong spec."""
    if not tensor.is_floating_point() or (spec.role == "buffer" and not any(spec.axes)):
        return _promote_tensor(tensor.detach().clone())
    uniform = torch.rand(spec.shape, generator=generator, device="cpu").double()
    if spec.role in ("bias", "running_mean"):
        return uniform.sub_(0.5).mul_(0.5)
    if spec.role == "weight" and len(spec.shape) > 1:
        return uniform.sub_(0.5).mul_(math.sqrt(12 / max(math.prod(spec.shape[1:]), 1)))
    return uniform.add_(0.5)


def permute_tensor(spec: TensorSpec, tensor: Tensor, permutations: Mapping[str, Tensor]) -> Tensor:
    """Return ``tensor`` with unit ``permutations[group][u]`` at position u of each listed group."""
    for axis, segments in enumerate(spec.axes):
        if moved := [segment for segment in segments if segment.group in permutations]:
            indices = torch.arange(spec.shape[axis], device="cpu")
            for segment in moved:
                order = permutations[segment.group]
                blocks = indices[segment.offset :][: len(order) * segment.block_size].view(len(order), -1)
                blocks.copy_(blocks[order])
            tensor = tensor.index_select(axis, indices.to(tensor.device))
    return tensor


def find_invalid_groups(
    model: nn.Module, spec: ModelSpec, example_input: Any, function: ModelFunction | None = None
) -> dict[str, str]:
    """Return the groups whose permutation may change the output of the isolated ``model``, with the reason.

    The model runs in float64 on random tensors, so the result does not depend on its weights. A correct spec
    costs two forward passes; otherwise bisection finds the failing groups. ``example_input`` and
    ``function`` are those of ``trace_model``.
    """
    if not spec.groups:
        return {}
    generator = torch.Generator().manual_seed(0)
    device = get_first_parameter(model).device
    device = device if device.type == "cuda" else torch.device("cpu")  # Not every accelerator has float64.
    specs = spec.tensors_by_name
    tensors = {
        name: (
            _randomize_tensor(specs[name], tensor.cpu(), generator)
            if name in specs
            else _promote_tensor(tensor.cpu().clone())
        ).to(device)
        for name, tensor in chain(model.named_parameters(), model.named_buffers())
    }

    def convert_input(tensor: Tensor) -> Tensor:
        if tensor.is_floating_point() and not tensor.any():  # Zeros would hide the first layer's weights.
            tensor = torch.randn(tensor.shape, generator=generator, device="cpu")
        return _promote_tensor(tensor.cpu()).to(device)

    arguments = example_input if function else prepare_arguments(model, example_input)
    arguments = _map_tensors(convert_input, arguments)

    def compute_output(groups: Sequence[str]) -> Tensor:
        permutations = {}
        for group in groups:  # A single random cycle moves every unit.
            cycle = torch.randperm(spec.group_sizes[group], generator=generator, device="cpu")
            permutations[group] = cycle.roll(1)[cycle.argsort()]
        permuted = {
            name: permute_tensor(specs[name], tensor, permutations) if name in specs else tensor
            for name, tensor in tensors.items()
        }
        with use_fixed_seeds():  # An output may be sampled in eval mode too.
            return run_model(model, _map_tensors(torch.clone, arguments), _Float64Mode(), permuted, function)

    try:
        expected = compute_output(())
    except torch.OutOfMemoryError:
        raise
    except RuntimeError as error:  # For example, fake quantization exists only in float32.
        return dict.fromkeys(spec.group_sizes, f"the numerical check cannot run in float64: {error}")
    tolerance = RELATIVE_TOLERANCE * min(_MAX_OUTPUT_SCALE, float(expected.abs().max()))

    def keeps_output(groups: Sequence[str]) -> bool:
        return torch.allclose(compute_output(groups), expected, RELATIVE_TOLERANCE, tolerance)

    failures = _find_failures(list(spec.group_sizes), keeps_output)
    return dict.fromkeys(failures, "permuting the units changed the model's output")


def _find_failures(groups: Sequence[str], keeps_output: Callable[[Sequence[str]], bool]) -> set[str]:
    """As a recursive closure, this would be a reference cycle that retains the model's float64 copy."""
    if not groups or keeps_output(groups):
        return set()
    if len(groups) == 1:
        return set(groups)
    middle = len(groups) // 2
    first, second = (_find_failures(half, keeps_output) for half in (groups[:middle], groups[middle:]))
    return (first | second) or set(groups)
