"""Lets a pass with substitutes reuse the outputs of modules that they do not affect, such as a frozen prefix.

See journal/design/member-passes.md.
"""

from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_flatten, tree_map_only

from fedmerge.torch.data.batches import Batch, uses_batch_statistics
from fedmerge.torch.model.snapshots import list_reachable_objects

FeatureFunction = Callable[[Batch], Tensor]
_ForwardWrapper = Callable[..., Any]
"""Takes a module, its own ``forward``, and the arguments of a call."""


def _list_unchanged_modules(module: nn.Module, changed_ids: Collection[int]) -> Iterator[nn.Module]:
    """Yield the outermost callable modules that have parameters, and reach no tensor of ``changed_ids``."""
    is_container = isinstance(module, nn.ModuleList | nn.ModuleDict)
    if is_container or any(id(item) in changed_ids for item in list_reachable_objects(module)):
        for child in module.children():
            yield from _list_unchanged_modules(child, changed_ids)
    elif next(module.parameters(), None) is not None:
        yield module


@contextmanager
def _wrap_forward_methods(modules: Collection[nn.Module], wrapper: _ForwardWrapper) -> Iterator[None]:
    patched_methods = {module: vars(module)["forward"] for module in modules if "forward" in vars(module)}
    try:
        for module in modules:
            vars(module)["forward"] = partial(wrapper, module, module.forward)
        yield
    finally:
        for module in modules:
            vars(module).pop("forward", None)
        for module, method in patched_methods.items():
            vars(module)["forward"] = method


def _copy_tensors(values: Any) -> Any:
    """A later in-place operation must not change the record."""
    return tree_map_only(Tensor, torch.clone, values)


def _is_equal_value(first: Any, second: Any) -> bool:
    if isinstance(first, Tensor) and isinstance(second, Tensor):
        return (first.dtype, first.device) == (second.dtype, second.device) and torch.equal(first, second)
    is_scalar = type(first) is type(second) and isinstance(first, int | float | str)
    return first is second or (is_scalar and first == second)


def _has_equal_leaves(first: Any, second: Any) -> bool:
    (first_leaves, first_structure), (second_leaves, second_structure) = map(tree_flatten, (first, second))
    return first_structure == second_structure and all(map(_is_equal_value, first_leaves, second_leaves))


class PairedPasses:
    """Computes a batch's features with a model's own tensors, and with substitutes for ``changed_tensors``.

    The second pass skips a module that has none of those and gets the arguments of its call in the first.
    Nothing is skipped unless that leaves the features of ``example`` bit-identical, because a module can
    have side effects, or read a tensor through a closure.
    """

    def __init__(
        self,
        model: nn.Module,
        changed_tensors: Collection[Tensor],
        extract_own: FeatureFunction,
        extract_substituted: FeatureFunction,
        example: Batch,
    ) -> None:
        self._extract_own, self._extract_substituted = extract_own, extract_substituted
        candidates = set(_list_unchanged_modules(model, set(map(id, changed_tensors))))
        self._shared_modules = set[nn.Module]()
        if candidates and not uses_batch_statistics(model):
            expected = extract_own(example), extract_substituted(example)
            try:
                features, skipped_modules = self._run_passes(example, candidates)
            except Exception:  # The model needs a side effect of a skipped module.
                return
            if _has_equal_leaves(features, expected):
                self._shared_modules = skipped_modules

    def compute_features(self, batch: Batch) -> tuple[Tensor, Tensor]:
        """Return the features with the model's own tensors, and those with the substitutes."""
        return self._run_passes(batch, self._shared_modules)[0]

    def _run_passes(
        self, batch: Batch, modules: Collection[nn.Module]
    ) -> tuple[tuple[Tensor, Tensor], set[nn.Module]]:
        """Return both features, and those of ``modules`` that the second pass skipped."""
        calls: dict[nn.Module, tuple[Any, Any]] = {}
        skipped_modules = set()

        def record_call(module: nn.Module, forward: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
            if module in calls:
                return forward(*args, **kwargs)
            arguments, output = _copy_tensors((args, kwargs)), forward(*args, **kwargs)
            calls[module] = arguments, _copy_tensors(output)
            return output

        def replay_call(module: nn.Module, forward: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
            if (call := calls.pop(module, None)) is None or not _has_equal_leaves(call[0], (args, kwargs)):
                return forward(*args, **kwargs)
            skipped_modules.add(module)
            return call[1]

        with _wrap_forward_methods(modules, record_call):
            own_features = self._extract_own(batch)
        with _wrap_forward_methods(modules, replay_call):
            return (own_features, self._extract_substituted(batch)), skipped_modules
