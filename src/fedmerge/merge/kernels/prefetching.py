"""Software prefetches, which overlap a kernel's arithmetic with its reads of main memory."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

CACHE_LINE_BYTES = 64


def emit_prefetch(builder: Any, pointer: Any) -> None:
    """Prefetch the cache line at ``pointer``, which may be out of bounds."""
    int32 = ir.IntType(32)
    prefetch = builder.module.declare_intrinsic(
        "llvm.prefetch.p0", fnty=ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, int32, int32, int32])
    )
    builder.call(prefetch, [builder.bitcast(pointer, cgutils.voidptr_t), int32(0), int32(3), int32(1)])


@intrinsic
def prefetch_bytes(
    typing_context: Any, array: Any, offset: Any, byte_count: Any
) -> tuple[Any, Callable[..., Any]]:
    """Prefetch ``byte_count`` bytes from byte ``offset`` of ``array`` on. They may lie beyond its end."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        start, count = builder.gep(builder.bitcast(data, cgutils.voidptr_t), [arguments[1]]), arguments[2]
        with cgutils.for_range_slice(builder, count.type(0), count, count.type(CACHE_LINE_BYTES)) as (
            index,
            _,
        ):
            emit_prefetch(builder, builder.gep(start, [index]))

    return types.void(array, types.intp, types.intp), generate
