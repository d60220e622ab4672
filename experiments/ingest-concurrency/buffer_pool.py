"""Reused receive buffers for ``read_payload``. See journal/design/ingest-concurrency.md."""

import weakref
from collections import deque

import numpy as np

GRANULARITY_BYTES = 2**20
idle_buffers = deque(maxlen=16)


def allocate_buffer(size):
    """Every view of the result keeps ``array`` alive, so the memory is reused only after the last view."""
    capacity = -(-size // GRANULARITY_BYTES) * GRANULARITY_BYTES
    for _ in range(len(idle_buffers)):  # No iterator, because finalizers append from any thread.
        if len(memory := idle_buffers.pop()) == capacity:
            break
        idle_buffers.appendleft(memory)
    else:
        memory = np.empty(capacity, np.uint8).data
    array = np.frombuffer(memory, np.uint8, size)
    weakref.finalize(array, idle_buffers.append, memory)
    return array.data
