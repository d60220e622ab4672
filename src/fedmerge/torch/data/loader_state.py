"""Keeps the position of a member's loader, which a checkpoint may have restored, while the SDK reads it."""

import pickle
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

_SAMPLER_ATTRIBUTES = ("sampler", "batch_sampler")


def _list_parts(source: Any, names: tuple[str, ...]) -> list[tuple[str, Any]]:
    """List ``source`` and what it wraps through the attributes ``names``, each with its attribute."""
    parts = [] if source is None else [("loader", source)]
    for _, part in parts:  # The list grows.
        for name in names:
            if (inner := getattr(part, name, None)) is not None and all(
                inner is not item for _, item in parts
            ):
                parts.append((name, inner))
    return parts


def list_loader_generators(loader: Any) -> list[Any]:
    """List the ``generator`` attributes of a loader, its samplers and the loaders that it wraps."""
    parts = _list_parts(loader, (*_SAMPLER_ATTRIBUTES, "loader"))
    return [getattr(part, "generator", None) for _, part in parts]


@contextmanager
def _preserve_attributes(part: Any) -> Iterator[None]:
    attributes = getattr(part, "__dict__", {})
    saved = dict(attributes)
    try:
        yield
    finally:
        attributes.update(saved)
        for name in attributes.keys() - saved.keys():
            del attributes[name]


def _serialize_state(part: Any) -> bytes | None:
    """Return None if ``state_dict`` needs arguments or a running pass. It may start a pass too."""
    with _preserve_attributes(part), suppress(Exception):
        return pickle.dumps(part.state_dict())
    return None


@contextmanager
def _preserve_state(part: Any) -> Iterator[None]:
    """``load_state_dict`` is the last resort, because the state of a finished pass can skip the next one."""
    state = _serialize_state(part)
    try:
        with _preserve_attributes(part):
            yield
    finally:
        if state is not None and _serialize_state(part) != state:
            part.load_state_dict(pickle.loads(state))


@contextmanager
def preserve_loader_state(loader: Any) -> Iterator[None]:
    """Restore the samplers of ``loader``, and each of its parts that has ``load_state_dict``."""
    with ExitStack() as stack:
        is_resumable = False
        for name, part in reversed(_list_parts(loader, (*_SAMPLER_ATTRIBUTES, "loader", "dataset"))):
            if hasattr(type(part), "load_state_dict"):
                stack.enter_context(_preserve_state(part))
                is_resumable = True
            elif name in _SAMPLER_ATTRIBUTES:
                stack.enter_context(_preserve_attributes(part))
        if is_resumable:  # A restored position applies to one pass, and the SDK needs whole ones.
            with suppress(Exception):  # The caller's own read raises the error, on all ranks.
                next(iter(loader))
        yield
