"""Federated merging of separately trained neural networks.

Public names are imported on first use, so that a member process loads neither Numba nor the server.
"""

import importlib
from typing import TYPE_CHECKING, Any

from fedmerge.errors import (
    AuthenticationError,
    ConflictError,
    FedmergeError,
    IntegrityError,
    InvalidInputError,
    LimitExceededError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
    UploadRejectedError,
)

if TYPE_CHECKING:
    from fedmerge.client import Client, OperatorClient, Receipt, Training, Version, verify_evidence
    from fedmerge.formats.model_file import read_model
    from fedmerge.formats.spec import ModelSpec, create_mlp_spec
    from fedmerge.formats.update import Update
    from fedmerge.merge.api import MergeResult, merge_updates

__all__ = [
    "AuthenticationError",
    "Client",
    "ConflictError",
    "FedmergeError",
    "IntegrityError",
    "InvalidInputError",
    "LimitExceededError",
    "MergeResult",
    "ModelSpec",
    "NotFoundError",
    "OperatorClient",
    "PermissionDeniedError",
    "Receipt",
    "Training",
    "UnavailableError",
    "Update",
    "UploadRejectedError",
    "Version",
    "create_mlp_spec",
    "merge_updates",
    "read_model",
    "verify_evidence",
]

_MODULES = {
    "Client": "fedmerge.client",
    "MergeResult": "fedmerge.merge.api",
    "ModelSpec": "fedmerge.formats.spec",
    "OperatorClient": "fedmerge.client",
    "Receipt": "fedmerge.client",
    "Training": "fedmerge.client",
    "Update": "fedmerge.formats.update",
    "Version": "fedmerge.client",
    "create_mlp_spec": "fedmerge.formats.spec",
    "merge_updates": "fedmerge.merge.api",
    "read_model": "fedmerge.formats.model_file",
    "verify_evidence": "fedmerge.client",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module 'fedmerge' has no attribute {name!r}")
    return getattr(importlib.import_module(_MODULES[name]), name)
