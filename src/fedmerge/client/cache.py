"""The models in the state directory. The cluster keeps every model, so a deleted one costs one download."""

import os
import time
from contextlib import suppress
from pathlib import Path

from fedmerge.client.files import get_partial_path, lock_partial_file

# A member may train for days while it holds the paths of a version and of its base, so the most recently
# used models stay for any time. The minimum age protects a script that collects many versions' paths.
KEPT_MODEL_COUNT = 4
MIN_UNUSED_SECONDS = 24 * 3600
_MODEL_PATTERN = "[0-9a-f]" * 64 + ".safetensors"


def get_model_path(directory: Path, model_digest: str) -> Path:
    return directory / f"{model_digest}.safetensors"


def reserve_model_path(directory: Path, model_digest: str) -> Path:
    """Return the model's path, and record its use as the modification time."""
    path = get_model_path(directory, model_digest)
    with suppress(FileNotFoundError, PermissionError):  # The file may belong to another user.
        os.utime(path)
    return path


def evict_unused_models(directory: Path) -> None:
    """Delete the old models beyond the KEPT_MODEL_COUNT most recently used, and old partial downloads."""
    paths = sorted(directory.glob(_MODEL_PATTERN), key=_get_use_time, reverse=True)
    unfinished_paths = {path.with_suffix("") for path in directory.glob(f"{_MODEL_PATTERN}.partial")}
    expiry_time = time.time() - MIN_UNUSED_SECONDS
    for path in unfinished_paths.union(paths).difference(paths[:KEPT_MODEL_COUNT]):
        if max(_get_use_time(path), _get_use_time(get_partial_path(path))) < expiry_time:
            with lock_partial_file(path):
                if _get_use_time(path) < expiry_time:  # Another process may have used it meanwhile.
                    path.unlink(missing_ok=True)
                get_partial_path(path).unlink()


def _get_use_time(path: Path) -> float:
    try:
        return path.stat().st_mtime
    except FileNotFoundError:
        return 0.0
