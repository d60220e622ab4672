"""Stored versions replay with merge/released, so its source never changes.

``algorithm_4`` receives each step that the unreleased algorithm 5 changes, and only then a new digest.
"""

import hashlib
from pathlib import Path

from fedmerge.merge import released

SOURCE_DIGEST = "cc424aa03203b01b5ecb8582d37e0be011d3cccdd1392bced7b1b0e021795d81"
ALGORITHM_4_SOURCE_DIGEST = "cef15109bc9dcec259ee9c14cbb7b2c21e6fd3d2d928dbc2007339d485d18218"


def compute_source_digest(is_algorithm_4=False):
    root, digest = Path(released.__file__).parent, hashlib.sha256()
    names = (path.relative_to(root).as_posix() for path in root.rglob("*.py"))
    for name in sorted(name for name in names if name.startswith("algorithm_4/") == is_algorithm_4):
        digest.update(f"{name}\0{(root / name).read_text(encoding='utf-8')}\0".encode())
    return digest.hexdigest()


def test_released_source_is_unchanged():
    assert compute_source_digest() == SOURCE_DIGEST


def test_source_of_algorithm_4_is_unchanged():
    assert compute_source_digest(is_algorithm_4=True) == ALGORITHM_4_SOURCE_DIGEST
