"""Ahead-of-time compilation of the merge's kernels."""

import os
import subprocess
import sys
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import cast, get_args

import numpy as np
from numba.core import event

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.entries import DtypeName
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec, create_mlp_spec
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import list_expected_tensors
from fedmerge.merge.api import merge_updates
from fedmerge.merge.change_decoding import decode_rows
from fedmerge.merge.kernels.assignment import solve_assignment
from fedmerge.merge.kernels.averaging import (
    add_differences,
    copy_matrix,
    create_permuted_matrix,
    rebase_values,
)
from fedmerge.merge.kernels.float_gemm import multiply_matrices, multiply_matrix_stacks
from fedmerge.merge.kernels.int16_gemm import multiply_packed, pack_left, pack_right
from fedmerge.merge.kernels.matching import quantize_costs
from fedmerge.merge.kernels.row_programs import run_row_program
from fedmerge.merge.kernels.transcendentals import compute_erf, compute_exp
from fedmerge.system import get_core_count, get_memory_limit

_MEMORY_BYTES_PER_PROCESS = 2**30
_WIDTHS = (3, 48, 4, 2)  # The wide layer reaches the low-rank solver, and the narrow ones the dense solver.


def compile_kernels(dtype: DtypeName = "F32") -> None:
    """Compile the kernels for models of ``dtype``, or load them from Numba's cache, by running tiny merges.

    The merges also check the integer GEMM, so a CPU on which it is wrong raises ``IntegrityError`` here.
    """
    with ExitStack() as stack:
        stack.enter_context(event.install_listener("numba:compile", _HelperLauncher(stack, dtype)))
        for importance in get_args(ImportanceKind):
            _merge_random_updates(importance, 3, dtype)
        _compile_matrix_copies(dtype)
        _compile_int16_gemm(dtype)
        _compile_backbone_kernels(dtype)


def _merge_random_updates(importance: ImportanceKind, update_count: int, dtype: DtypeName) -> None:
    spec, generator = create_mlp_spec(_WIDTHS, dtype), np.random.default_rng(0)
    updates = [_create_update(spec, importance, generator) for _ in range(update_count)]
    merge_updates(spec, updates, thread_count=1)
    merge_updates(
        spec, updates, base_model=_create_update(spec, importance, generator).tensors, thread_count=1
    )


def _compile_float_gemm(dtype: DtypeName) -> None:
    for float_type in (np.float32, np.float64):
        multiply_matrices(np.ones((1, 1), float_type), np.ones((1, 1), float_type))


def _compile_backbone_kernels(dtype: DtypeName) -> None:
    multiply_matrix_stacks(*np.ones((2, 1, 1, 1), np.float32))
    compute_erf(compute_exp(np.ones(1, np.float32)))
    run_row_program(np.zeros((0, 4), np.int64), np.zeros((0, 2), np.int64), np.zeros(0, np.int64), 0)


def _compile_int16_gemm(dtype: DtypeName) -> None:
    matrix = np.ones((1, 1), np.float32)
    multiply_packed(pack_left(matrix), pack_right(matrix))


def _compile_assignment(dtype: DtypeName) -> None:
    solve_assignment(np.zeros((1, 1), np.int32), np.zeros(1, np.int32))
    quantize_costs(np.zeros((1, 1), np.float32), 1)


def _compile_matrix_copies(dtype: DtypeName) -> None:
    matrix = create_permuted_matrix(np.zeros((1, 1), np.float32))
    copy_matrix(matrix, np.zeros((1, 1), np.float32))
    add_differences([matrix], matrix, [1.0], np.zeros((1, 1), np.float32))
    vector = np.zeros(1, np.float32)
    rebase_values(vector, vector, vector, 1.0)
    decode_rows(vector[None], np.zeros((1, 1), np.int8), vector[None])


# The longest first. A merge of one update skips the alignment, which the calling process compiles meanwhile.
_HELPER_JOBS: dict[str, Callable[[DtypeName], None]] = {
    "kronecker": partial(_merge_random_updates, "kronecker", 1),
    "diagonal": partial(_merge_random_updates, "diagonal", 1),
    "assignment": _compile_assignment,
    "int16_gemm": _compile_int16_gemm,
    "matrix_copies": _compile_matrix_copies,
    "backbone_kernels": _compile_backbone_kernels,
    "float_gemm": _compile_float_gemm,
}


class _HelperLauncher(event.Listener):  # type: ignore[misc]
    """At the first cache miss, starts a process per job and spare core, which fills the shared disk cache.

    Nothing waits for a helper: the caller compiles each kernel that is not in the cache when it is needed.
    """

    def __init__(self, stack: ExitStack, dtype: DtypeName) -> None:
        self._stack = stack
        self._dtype = dtype
        helper_count = min(get_core_count(), get_memory_limit() // _MEMORY_BYTES_PER_PROCESS) - 1
        self._job_names = list(_HELPER_JOBS)[: max(helper_count, 0)]

    def on_start(self, compile_event: object) -> None:
        while self._job_names:
            command = [sys.executable, "-P", "-m", __name__, self._job_names.pop(0), self._dtype]
            with suppress(OSError):
                process = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
                self._stack.enter_context(process)
                self._stack.callback(process.kill)

    def on_end(self, compile_event: object) -> None:
        pass


def _create_update(spec: ModelSpec, importance: ImportanceKind, generator: np.random.Generator) -> Update:
    arrays = {}
    for key, expected in list_expected_tensors(spec, importance).items():
        shape = expected.resolve_shape(1)
        values = generator.uniform(10, 20, shape) if key.endswith("counts") else generator.random(shape)
        arrays[key] = values.astype(NUMPY_DTYPES[expected.dtypes[0]])
    return Update(arrays, sample_count=100)


def _exit_with_parent() -> None:
    """The standard input closes however the parent process ends."""
    os.read(sys.stdin.fileno(), 1)
    os._exit(0)


if __name__ == "__main__":
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    _HELPER_JOBS[sys.argv[1]](cast(DtypeName, sys.argv[2]))
