"""Ahead-of-time compilation of the merge's kernels."""

from typing import get_args

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.entries import DtypeName
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec, create_mlp_spec
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import list_expected_tensors
from fedmerge.merge.api import merge_updates
from fedmerge.merge.kernels.averaging import add_difference, create_permuted_matrix

_WIDTHS = (3, 48, 4, 2)  # The wide layer reaches the low-rank solver, and the narrow ones the dense solver.


def compile_kernels(dtype: DtypeName = "F32") -> None:
    """Compile the kernels for models of ``dtype``, or load them from Numba's cache, by running tiny merges.

    The merges also check the integer GEMM, so a CPU on which it is wrong raises ``IntegrityError`` here.
    """
    spec = create_mlp_spec(_WIDTHS, dtype)
    generator = np.random.default_rng(0)
    for importance in get_args(ImportanceKind):
        merge_updates(spec, [_create_update(spec, importance, generator) for _ in range(3)], thread_count=1)
    matrix = create_permuted_matrix(np.zeros((1, 1), np.float32))
    add_difference(matrix, matrix, 1.0, np.zeros((1, 1), np.float32))


def _create_update(spec: ModelSpec, importance: ImportanceKind, generator: np.random.Generator) -> Update:
    arrays = {}
    for key, expected in list_expected_tensors(spec, importance).items():
        shape = expected.resolve_shape(1)
        values = generator.uniform(10, 20, shape) if key.endswith("counts") else generator.random(shape)
        arrays[key] = values.astype(NUMPY_DTYPES[expected.dtypes[0]])
    return Update(arrays, sample_count=100)
