"""Repeats a computation with smaller batches if it runs out of memory.

Training may checkpoint its activations and use autocast, so its batch size can be too large for eval mode.
"""

import gc
import logging
import re
import sys
from collections.abc import Callable
from typing import TypeVar

import torch

logger = logging.getLogger("fedmerge")

Result = TypeVar("Result")

# The allocators of the CPU, MPS, cuBLAS and cuDNN raise a plain RuntimeError.
_ALLOCATION_FAILURE = re.compile(
    "out of memory|can't allocate memory|not enough memory|ALLOC(ATION)?_FAILED|bad_alloc"
)


def is_out_of_memory(error: BaseException) -> bool:
    return isinstance(error, MemoryError | torch.OutOfMemoryError) or (
        isinstance(error, RuntimeError) and _ALLOCATION_FAILURE.search(str(error)) is not None
    )


class BatchSizeLimit:
    """The computation passes each batch size through ``limit_size``."""

    def __init__(self) -> None:
        self._max_size, self._used_size = sys.maxsize, 0

    def limit_size(self, batch_size: int) -> int:
        batch_size = min(batch_size, self._max_size)
        self._used_size = max(self._used_size, batch_size)
        return batch_size

    def run_attempts(self, function: Callable[[], Result]) -> Result:
        """Call ``function`` until it fits. It starts again, because a failed batch leaves partial sums."""
        while True:
            try:
                return function()
            except (MemoryError, RuntimeError) as error:
                if self._used_size <= 1 or not is_out_of_memory(error):
                    raise
            logger.warning("Batches of %d samples exceed the memory, so they are halved.", self._used_size)
            self._max_size, self._used_size = self._used_size // 2, 0
            gc.collect()  # The traceback's reference cycles hold the activations.
            torch.cuda.empty_cache()
