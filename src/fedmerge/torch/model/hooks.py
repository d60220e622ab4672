"""Suspends the hooks that a training library has installed on a module."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from torch import nn


@contextmanager
def suspend_hooks(module: nn.Module, package: str) -> Iterator[None]:
    """Remove the hooks that ``package`` defines until the exit. Other hooks may change meanwhile."""

    def is_suspended(hook: Any) -> bool:
        return str(getattr(getattr(hook, "func", hook), "__module__", "")).startswith(package)

    saved = [
        (hooks, hooks.copy())
        for name, hooks in vars(module).items()
        if name.endswith("_hooks") and isinstance(hooks, dict) and any(map(is_suspended, hooks.values()))
    ]
    for hooks, original in saved:
        for key in (key for key, hook in original.items() if is_suspended(hook)):
            del hooks[key]
    try:
        yield
    finally:
        for hooks, original in saved:
            kept = {
                key: hook for key, hook in (original | hooks).items() if key in hooks or is_suspended(hook)
            }
            hooks.clear()
            hooks.update(kept)
