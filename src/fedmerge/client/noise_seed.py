"""The secret seed that repeats the noise of a member's rare classes in every round."""

import secrets
from pathlib import Path

from fedmerge.client.files import translate_state_errors
from fedmerge.formats.files import replace_file

_CACHED_MODEL_PATTERN = "models/" + "[0-9a-f]" * 64 + ".safetensors"
_SEED_BYTES = 16


@translate_state_errors()
def read_noise_seed(model_path: Path) -> int | None:
    """Return the seed of the state directory that caches ``model_path``; None for any other file."""
    if not model_path.match(_CACHED_MODEL_PATTERN):
        return None
    path = model_path.parent.with_name("noise-seed")
    if not path.exists() or path.stat().st_size != _SEED_BYTES:
        with replace_file(path, 0o600) as file:
            file.write(secrets.randbits(8 * _SEED_BYTES).to_bytes(_SEED_BYTES))
    return int.from_bytes(path.read_bytes())
