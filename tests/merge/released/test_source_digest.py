"""Stored versions replay with merge/released, so its source never changes."""

import hashlib
from pathlib import Path

from fedmerge.merge import released

SOURCE_DIGEST = "cc424aa03203b01b5ecb8582d37e0be011d3cccdd1392bced7b1b0e021795d81"


def compute_source_digest():
    root, digest = Path(released.__file__).parent, hashlib.sha256()
    for name in sorted(path.relative_to(root).as_posix() for path in root.rglob("*.py")):
        digest.update(f"{name}\0{(root / name).read_text(encoding='utf-8')}\0".encode())
    return digest.hexdigest()


def test_released_source_is_unchanged():
    assert compute_source_digest() == SOURCE_DIGEST
