"""The merge inside a Flower app. It needs the extra ``fedmerge[flower]``.

Names are imported on first use, so that a ServerApp needs no torch and a ClientApp loads no Numba.
"""

import importlib
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from fedmerge.flower.member import Member
    from fedmerge.flower.strategy import MergeStrategy

__all__ = ["Member", "MergeStrategy"]

_MODULES = {"Member": "fedmerge.flower.member", "MergeStrategy": "fedmerge.flower.strategy"}


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module 'fedmerge.flower' has no attribute {name!r}")
    return getattr(importlib.import_module(_MODULES[name]), name)
