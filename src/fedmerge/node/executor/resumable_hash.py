"""SHA-256 of a file whose segments are on different nodes. Each continues from the previous one's state.

``hashlib`` cannot export a state, so this calls OpenSSL's functions on the public structure of ``sha.h``.
"""

import ctypes
import hashlib
import struct
import sys
from contextlib import suppress
from functools import cache

import numpy as np

from fedmerge.errors import UnavailableError

_BLOCK_BYTES = 64
_STATE = struct.Struct(">8I")


class _Context(ctypes.Structure):
    _fields_ = (
        ("h", ctypes.c_uint32 * 8),
        ("Nl", ctypes.c_uint32),
        ("Nh", ctypes.c_uint32),
        ("data", ctypes.c_uint32 * 16),
        ("num", ctypes.c_uint32),
        ("md_len", ctypes.c_uint32),
    )


def is_hash_resumable() -> bool:
    return _load_library() is not None


def hash_segment(state: str | None, offset: int, segment: memoryview, is_last: bool) -> str:
    """Return the state after ``segment``, or with ``is_last`` the file's digest. It releases the GIL.

    ``state`` is the result for the ``offset`` bytes before the segment, and None for the first one.
    """
    if (library := _load_library()) is None:
        raise UnavailableError("merge_failed", "No OpenSSL library with SHA256_Update was found.")
    return _hash_segment(library, state, offset, segment, is_last)


def _hash_segment(
    library: ctypes.CDLL, state: str | None, offset: int, segment: memoryview, is_last: bool
) -> str:
    if offset % _BLOCK_BYTES or (len(segment) % _BLOCK_BYTES and not is_last):
        raise ValueError(f"offset {offset} and size {len(segment)} must be multiples of {_BLOCK_BYTES}.")
    context, data = _Context(), np.frombuffer(segment, np.uint8)
    library.SHA256_Init(ctypes.byref(context))
    if state is not None:
        context.h[:] = _STATE.unpack(bytes.fromhex(state))
        context.Nh, context.Nl = divmod(8 * offset, 2**32)
    library.SHA256_Update(
        ctypes.byref(context), ctypes.c_void_p(data.ctypes.data), ctypes.c_size_t(data.size)
    )
    if not is_last:
        return _STATE.pack(*context.h).hex()
    digest = ctypes.create_string_buffer(_STATE.size)
    library.SHA256_Final(digest, ctypes.byref(context))
    return digest.raw.hex()


@cache
def _load_library() -> ctypes.CDLL | None:
    """Return the library that ``hashlib`` uses, or else the system's, if it reproduces a digest."""
    content = memoryview(bytes(range(200)))
    for name in (getattr(sys.modules.get("_hashlib"), "__file__", None), "libcrypto.so.3"):
        with suppress(OSError, AttributeError):  # A statically linked OpenSSL exports no function.
            library = ctypes.CDLL(name)
            state = _hash_segment(library, None, 0, content[:128], is_last=False)
            digest = _hash_segment(library, state, 128, content[128:], is_last=True)
            if digest == hashlib.sha256(content).hexdigest():
                return library
    return None
