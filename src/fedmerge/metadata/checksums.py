"""The checksum of a stored record. See journal/bugs/k48-damaged-record.md.

It is the CRC-32 of the key and the value, appended as whitespace, one character per bit. JSON and zlib both
ignore that trailer, so earlier releases read the record, and their own records simply have none.
"""

import re
import zlib

from fedmerge.errors import IntegrityError

STATE_FILE_KEY = "state-file"  # The key of a node's own JSON files, whose paths can change.
_RECORD_PREFIXES = (b"{", b"\x78\x01")  # A JSON object, and zlib at level 1. Other values are markers.
# Half a trailer identifies it, so damage to the other half is a mismatch too.
_TRAILER_PATTERN = re.compile(rb"\r[ \t]{16}.{17}|.{17}[ \t]{16}\n", re.DOTALL)
_TRAILER_BYTES = 34
_BIT_CHARACTERS = bytes.maketrans(b"01", b" \t")


def append_checksum(key: str, value: bytes) -> bytes:
    return value + _create_trailer(key, value) if value.startswith(_RECORD_PREFIXES) else value


def has_checksum(stored: bytes) -> bool:
    return bool(_TRAILER_PATTERN.fullmatch(stored[-_TRAILER_BYTES:]))


def verify_checksum(key: str, stored: bytes) -> bytes:
    """Return the value without its trailer. A record of an earlier release has none."""
    if not has_checksum(stored):
        return stored
    value, trailer = stored[:-_TRAILER_BYTES], stored[-_TRAILER_BYTES:]
    if trailer != _create_trailer(key, value):
        raise IntegrityError("metadata_corrupt", f"The metadata record {key!r} does not match its checksum.")
    return value


def _create_trailer(key: str, value: bytes) -> bytes:
    bits = f"{zlib.crc32(value, zlib.crc32(key.encode())):032b}".encode()
    return b"\r" + bits.translate(_BIT_CHARACTERS) + b"\n"
