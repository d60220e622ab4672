"""Stores rendered images and pretrained backbones on disk, so that all worker processes share one copy."""

import os
from functools import partial
from pathlib import Path

import torch
from filelock import FileLock

from benchmarks.quality.fingerprints import compute_fingerprint

CACHE_DIRECTORY = Path(os.environ.get("QUALITY_CACHE_DIRECTORY", Path(__file__).parent / ".cache"))


def load_or_compute(function, *arguments):
    """Return the tensors of ``function(*arguments)``, memory-mapped. The global generator keeps its state."""
    path = (
        CACHE_DIRECTORY / f"{function.__name__}-{compute_fingerprint(partial(function, *arguments))[:12]}.pt"
    )
    with FileLock(path.with_suffix(".lock")):
        if not path.exists():
            with torch.random.fork_rng([]):
                torch.manual_seed(0)
                torch.save(function(*arguments), path.with_suffix(".tmp"))
            path.with_suffix(".tmp").replace(path)
    return torch.load(path, mmap=True)
