"""The memory estimate of a layer with diagonal importance covers the view of its withheld rows."""

import tracemalloc

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, get_algorithm
from tests.support.recovery import WEIGHT


@pytest.mark.parametrize("widths", [(2048, 2048), (8192, 512)])
def test_peak_of_a_withheld_layer_is_within_the_task_estimate(widths):
    spec, dtype, generator = create_mlp_spec(widths, "BF16"), NUMPY_DTYPES["BF16"], np.random.default_rng(0)
    base = {t.name: generator.standard_normal(t.shape, np.float32).astype(dtype) for t in spec.tensors}
    fisher = {name: np.ones(array.shape, np.float32) for name, array in base.items()}
    updates = []
    for index in range(3):
        tensors = {
            name: (array + generator.standard_normal(array.shape, np.float32) / 10).astype(dtype)
            for name, array in base.items()
        }
        if index == 0:
            tensors[WEIGHT] = base[WEIGHT]
        updates.append(Update.from_arrays(tensors, fisher, 100))
    options = {"base_model": base, "thread_count": 1}
    merge_updates(spec, updates, **options)  # This loads the kernels.
    tracemalloc.start()
    try:
        merge_updates(spec, updates, **options)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    estimate = get_algorithm(NEWEST_ALGORITHM_VERSION).estimate_memory(spec, "diagonal", len(updates))
    assert peak_bytes <= estimate.task_bytes
