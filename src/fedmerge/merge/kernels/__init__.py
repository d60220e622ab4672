"""Numba kernels. Each gives the same bits on every CPU and releases the GIL."""

from collections.abc import Callable
from typing import ParamSpec, TypeVar, cast

from numba import njit

from fedmerge.merge.kernels.cache import create_cache

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def compile_kernel(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Compile on first use, with a disk cache, IEEE 754 division and no reassociation."""
    kernel = njit(nogil=True, error_model="numpy", no_cfunc_wrapper=True)(function)
    kernel._cache = create_cache(function)
    return cast(Callable[Parameters, Result], kernel)
