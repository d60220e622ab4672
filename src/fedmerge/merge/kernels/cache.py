"""A disk cache for compiled kernels, in place of Numba's index files (journal/design/library-assumptions.md).

Numba checks only the file that defines a kernel, although the machine code includes callees and constants
from other files. It also numbers its data files without a lock, so concurrent processes can store one
signature's code under another's name. Here a file's name is a digest of everything that determines its code.
"""

import hashlib
import os
import pickle
import secrets
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numba
from numba.core.caching import FunctionCache, NullCache
from numba.core.serialize import dumps

_SOURCE_DIGEST = hashlib.sha256(
    b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py")))
).hexdigest()


class _KernelFiles:
    def __init__(self, directory: str, kernel_name: str) -> None:
        self._directory = Path(directory)
        self._kernel_name = kernel_name

    def load(self, key: object) -> Any:
        """A file that a power loss damaged fails zlib's checksum, and counts as absent."""
        try:
            return pickle.loads(zlib.decompress(self._get_path(key).read_bytes()))
        except (OSError, zlib.error):
            return None

    def save(self, key: object, data: object) -> None:
        path = self._get_path(key)
        temporary_path = path.with_suffix(f".{secrets.token_hex(4)}.partial")
        try:
            temporary_path.write_bytes(zlib.compress(dumps(data), 1))
            os.replace(temporary_path, path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def _get_path(self, key: object) -> Path:
        """``key`` holds the signature, the CPU and digests of the bytecode and the closure."""
        digest = hashlib.sha256(repr((_SOURCE_DIGEST, numba.__version__, key)).encode()).hexdigest()
        return self._directory / f"{self._kernel_name}.{digest[:32]}.nbc"


class _KernelCache(FunctionCache):  # type: ignore[misc]
    def __init__(self, function: Callable[..., object]) -> None:
        super().__init__(function)
        self._cache_file = _KernelFiles(self.cache_path, self._impl.filename_base)

    def save_overload(self, signature: object, data: object) -> None:
        with suppress(OSError):  # A full disk must not fail the merge that compiled the kernel.
            super().save_overload(signature, data)


def create_cache(function: Callable[..., object]) -> Any:
    try:
        return _KernelCache(function)
    except RuntimeError:  # No directory is writable, so every process compiles.
        return NullCache()
