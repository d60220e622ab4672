"""Runs a function with kernels that are compiled for an older instruction set than this process uses."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numba
import numpy as np
import pytest

from fedmerge.merge.kernels.float_gemm import _multiply_tile

# Targets by the widest vector register that their code uses. SSE2 has no FMA instruction either.
_NARROWER_TARGETS = {"zmm": "haswell", "ymm": "x86-64"}

# NumPy selects its own kernels, such as those of ``sort``, at run time.
_NUMPY_FEATURES = np.show_config(mode="dicts")["SIMD Extensions"].get("found", [])


def find_widest_register():
    """Return the widest kind of vector register in the machine code of the float GEMM's tile."""

    @numba.njit((numba.typeof(np.empty((1, 1), np.float32)), numba.intp))
    def multiply_tile(matrix, depth):
        _multiply_tile(matrix, 0, depth, matrix, 0, depth, matrix, 0, False)

    assembly = "".join(multiply_tile.inspect_asm().values())
    return next(name for name in ("zmm", "ymm", "xmm") if f"%{name}" in assembly)


def run_on_other_target(function, arguments):
    """Return ``function(argument)`` for each of ``arguments``, through JSON, from another process.

    Numba's target is AVX2 on an AVX-512 host, and SSE2 on an AVX2 host. NumPy uses only its baseline.
    """
    if os.uname().machine != "x86_64" or (register := find_widest_register()) not in _NARROWER_TARGETS:
        pytest.skip("This CPU has no older instruction set to compare with.")
    script = f"""
import json
from {__name__} import find_widest_register
from {function.__module__} import {function.__name__} as function
print(json.dumps([find_widest_register(), [function(argument) for argument in {list(arguments)!r}]]))
"""
    environment = os.environ | {"NUMBA_CPU_NAME": _NARROWER_TARGETS[register], "NUMBA_CPU_FEATURES": ""}
    environment["NPY_DISABLE_CPU_FEATURES"] = " ".join(_NUMPY_FEATURES)
    output = subprocess.check_output(
        [sys.executable, "-c", script], env=environment, cwd=Path(__file__).parents[2]
    )
    other_register, results = json.loads(output.splitlines()[-1])
    assert other_register != register
    return results
