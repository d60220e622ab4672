"""Splits an array's rows into blocks, so that the temporary arrays of row-wise arithmetic stay small."""

import math

_BLOCK_ELEMENT_COUNT = 2**17  # The temporary arrays stay in the CPU's cache.


def list_row_slices(shape: tuple[int, ...]) -> list[slice]:
    step = max(_BLOCK_ELEMENT_COUNT // max(math.prod(shape[1:]), 1), 1)
    return [slice(start, start + step) for start in range(0, shape[0], step)]
