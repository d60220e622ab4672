"""The models in the state directory. The cluster keeps every model, so a deleted one costs one download."""

import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fedmerge.client.files import (
    delete_change_files,
    get_partial_path,
    lock_partial_file,
    translate_state_errors,
)

# A member may train for days while it holds the paths of a version and of its base, so the most recently
# used models stay for any time. The minimum age protects a script that collects many versions' paths.
KEPT_MODEL_COUNT = 4
MIN_UNUSED_SECONDS = 24 * 3600
_MODEL_PATTERN = "[0-9a-f]" * 64 + ".safetensors"


def get_model_path(directory: Path, model_digest: str) -> Path:
    return directory / f"{model_digest}.safetensors"


@translate_state_errors()
def write_cached_file(directory: Path, digest: str, write_file: Callable[[Path], None]) -> Path:
    """Call ``write_file`` with the path of ``digest``, which may exist already, and return that path."""
    path = reserve_model_path(directory, digest)
    write_file(path)
    evict_unused_models(directory)
    return path


def reserve_model_path(directory: Path, model_digest: str) -> Path:
    """Return the model's path, and record its use without changing the file, which a merge would refuse."""
    path = get_model_path(directory, model_digest)
    if path.exists():
        with suppress(PermissionError):  # The directory may belong to another user.
            _get_use_marker_path(path).parent.mkdir(exist_ok=True)
            _get_use_marker_path(path).touch()
    return path


def list_cached_models(directory: Path) -> list[Path]:
    """Return the most recently used model first."""
    return sorted(directory.glob(_MODEL_PATTERN), key=_get_use_time, reverse=True)


def evict_unused_models(directory: Path) -> None:
    """Delete the old models beyond the KEPT_MODEL_COUNT most recently used, and old partial downloads."""
    paths = list_cached_models(directory)
    unfinished_paths = {path.with_suffix("") for path in directory.glob(f"{_MODEL_PATTERN}.partial")}
    expiry_time = time.time() - MIN_UNUSED_SECONDS
    for path in unfinished_paths.union(paths).difference(paths[:KEPT_MODEL_COUNT]):
        if max(_get_use_time(path), _get_use_time(get_partial_path(path))) < expiry_time:
            with lock_partial_file(path):
                if _get_use_time(path) < expiry_time:  # Another process may have used it meanwhile.
                    path.unlink(missing_ok=True)
                    _get_use_marker_path(path).unlink(missing_ok=True)
                delete_change_files(path)
                get_partial_path(path).unlink()


def _get_use_marker_path(path: Path) -> Path:
    return path.parents[1] / "use-times" / f"{path.parent.name}-{path.stem}"


def _get_use_time(path: Path) -> float:
    return max(_get_modification_time(path), _get_modification_time(_get_use_marker_path(path)))


def _get_modification_time(path: Path) -> float:
    try:
        return path.stat().st_mtime
    except FileNotFoundError:
        return 0.0
