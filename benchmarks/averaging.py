"""Time the averaging of square layers without alignment, beside the machine's limits.

``OPENBLAS_NUM_THREADS=1 python -m benchmarks.averaging``. All layers read the same generated arrays.
"""

import argparse
import resource
import time
from dataclasses import replace

import numpy as np

from benchmarks.merge.updates import create_benchmark_spec, create_member_update
from fedmerge.formats.settings import MergeSettings
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, build_task_graph, get_algorithm
from fedmerge.merge.api import create_merge_result
from fedmerge.merge.compilation import compile_kernels
from fedmerge.merge.graph import InputSummary, MergePlan
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import sum_floats
from fedmerge.merge.local_executor import run_task_graph


def measure_rate(function, amount):
    seconds = []
    for _ in range(5):
        start_time = time.perf_counter()
        function()
        seconds.append(time.perf_counter() - start_time)
    return amount / min(seconds) / 1e9


def merge_copies(members, importance, width, layer_count, thread_count):
    """Merge ``layer_count`` hidden layers, each a copy of the members' first layer."""
    spec = create_benchmark_spec(width, layer_count).model_copy(update={"classifier": None})
    keys = {key.replace("layers.0", layer.name): key for layer in spec.layers for key in members[0]}
    inputs = tuple(InputSummary(str(index), 100, frozenset(keys)) for index in range(len(members)))
    plan = MergePlan(spec, MergeSettings(importance=importance), inputs, True, NEWEST_ALGORITHM_VERSION)
    graph = build_task_graph(plan, replace(get_algorithm(plan.algorithm_version).parameters, align=False))
    return create_merge_result(
        graph, run_task_graph(graph, lambda index, key: members[index][keys[key]], thread_count)
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=60)
    parser.add_argument("--width", type=int, default=2048)
    parser.add_argument("--cases", nargs="+", default=["1x1"], help="LAYERSxTHREADS")
    arguments = parser.parse_args()
    compile_kernels()
    matrix, stream = np.ones((2048, 2048), np.float32), np.ones(2**27, np.float32)
    print(
        f"one core: GEMM {measure_rate(lambda: multiply_matrices(matrix, matrix), 2 * 2048**3):.0f} GFLOP/s,"
        f" BLAS {measure_rate(lambda: matrix @ matrix, 2 * 2048**3):.0f} GFLOP/s,"
        f" read {measure_rate(lambda: sum_floats(stream), stream.nbytes):.1f} GB/s"
    )
    for importance in ("diagonal", "kronecker"):
        spec = create_benchmark_spec(arguments.width, 1)
        members = [
            create_member_update(spec, index, importance, "shared").arrays
            for index in range(arguments.members)
        ]
        expected = None
        for case in arguments.cases:
            layer_count, thread_count = map(int, case.split("x"))
            start_time, start_usage = time.perf_counter(), resource.getrusage(resource.RUSAGE_SELF)
            result = merge_copies(members, importance, arguments.width, layer_count, thread_count)
            seconds, usage = time.perf_counter() - start_time, resource.getrusage(resource.RUSAGE_SELF)
            expected = result.tensors["layers.0.weight"] if expected is None else expected
            assert all(np.array_equal(t, expected) for t in result.tensors.values() if t.ndim == 2)
            print(
                f"{importance} {case}: {seconds:.2f} s, user {usage.ru_utime - start_usage.ru_utime:.1f} s,"
                f" system {usage.ru_stime - start_usage.ru_stime:.1f} s, peak {usage.ru_maxrss / 1e6:.1f} GB"
            )


if __name__ == "__main__":
    main()
