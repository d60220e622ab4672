"""The secret seeds of a member's noise. That of its rare classes is the same in every round."""

import hashlib
import hmac
import secrets
from pathlib import Path

import numpy as np

from fedmerge.client.files import get_partial_path, lock_partial_file, translate_state_errors
from fedmerge.formats.dtypes import Array
from fedmerge.formats.files import create_directory, write_file_durably

_CACHED_MODEL_PATTERN = "models/" + "[0-9a-f]" * 64 + ".safetensors"
_SEED_BYTES = 16


def read_noise_seed(model_path: Path | None, state_directory: Path | None) -> int | None:
    """Return the seed of the state directory that caches ``model_path``, or else of ``state_directory``."""
    if model_path is not None and model_path.match(_CACHED_MODEL_PATTERN):
        state_directory = model_path.parents[1]
    return None if state_directory is None else int.from_bytes(_read_secret(state_directory))


def derive_noise_seed(directory: Path, node_id: int) -> int:
    """Return the seed of one of the nodes that share the secret in ``directory``."""
    return int.from_bytes(hmac.digest(_read_secret(directory), str(node_id).encode(), "sha256"))


def create_noise_generator(array: Array, salt: int) -> np.random.Generator:
    """Return the generator that blinds ``array``. Its seed is a hash that no other member can compute."""
    return np.random.default_rng([int.from_bytes(hashlib.sha256(array.tobytes()).digest()), salt])


@translate_state_errors()
def _read_secret(directory: Path) -> bytes:
    """The lock makes concurrent first calls return the same secret."""
    path = directory / "noise-seed"
    if not _has_secret(path):
        create_directory(directory)
        with lock_partial_file(path):
            if not _has_secret(path):
                write_file_durably(path, secrets.randbits(8 * _SEED_BYTES).to_bytes(_SEED_BYTES))
            get_partial_path(path).unlink()
    return path.read_bytes()


def _has_secret(path: Path) -> bool:
    return path.exists() and path.stat().st_size == _SEED_BYTES
