"""Compares a merge's measured peak of anonymous memory with the estimate by which nodes admit it.

python -m benchmarks.merge.memory [CASE ...]
"""

import multiprocessing
import sys
import tempfile
import threading
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil

from benchmarks.merge.updates import create_base_model, create_member_update
from fedmerge import create_mlp_spec
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, get_algorithm
from fedmerge.merge.api import merge_updates
from fedmerge.merge.compilation import compile_kernels

# Widths, member count, importance and start.
CASES = {
    "width-30000": ((16, 30_000, 10), 3, "diagonal", "shared"),
    "width-8000-independent": ((16, 8000, 10), 3, "diagonal", "independent"),
    "square-diagonal": ((4096, 4096), 4, "diagonal", "shared"),
    "square-kronecker": ((4096, 4096, 10), 3, "kronecker", "shared"),
    "deep": ((1024,) * 25, 4, "diagonal", "shared"),
    "60-members": ((2048, 2048, 10), 60, "kronecker", "shared"),
    "500-members": ((512, 512, 10), 500, "kronecker", "shared"),
    "10000-classes": ((1024, 10_000), 12, "kronecker", "shared"),
    "50000-classes": ((2048, 50_000), 12, "kronecker", "shared"),
}
_SAMPLING_INTERVAL_SECONDS = 0.002


def get_anonymous_bytes():
    memory = psutil.Process().memory_info()
    return memory.rss - memory.shared


def measure_peak(spec, paths, base_path):
    """Return the memory of the idle process, and the peak above it during a merge on one thread."""
    compile_kernels()
    samples, is_finished = [get_anonymous_bytes()], threading.Event()

    def sample_memory():
        while not is_finished.wait(_SAMPLING_INTERVAL_SECONDS):
            samples.append(get_anonymous_bytes())

    threading.Thread(target=sample_memory, daemon=True).start()
    merge_updates(spec, paths, base_model=base_path, thread_count=1, realignment_count=0)
    is_finished.set()
    return samples[0], max(samples) - samples[0]


def run_case(name, directory):
    widths, member_count, importance, start = CASES[name]
    spec = create_mlp_spec(widths)
    base_model, base_path = create_base_model(spec), directory / "base"
    write_model_file(base_path, base_model)
    paths = [directory / str(index) for index in range(member_count)]
    for index, path in enumerate(paths):
        create_member_update(spec, index, importance, start, base_model=base_model).save(path)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        idle_bytes, peak_bytes = pool.submit(measure_peak, spec, paths, base_path).result()
    estimate = get_algorithm(NEWEST_ALGORITHM_VERSION).estimate_memory(spec, importance, member_count)
    print(
        f"{name}: idle {idle_bytes / 1e6:,.0f} MB, merge {peak_bytes / 1e6:,.0f} MB; estimated "
        f"{estimate.task_bytes / 1e6:,.0f} MB (task) + {estimate.result_bytes / 1e6:,.0f} MB (results)",
        flush=True,
    )


if __name__ == "__main__":
    for case_name in sys.argv[1:] or CASES:
        with tempfile.TemporaryDirectory() as temporary_directory:
            run_case(case_name, Path(temporary_directory))
