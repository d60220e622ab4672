"""Time and peak memory of a merge whose classifier has a large named catalog.

    python -m benchmarks.merge.large_catalog --classes 200000 --members 45 DIRECTORY

The model has one hidden layer. Each update holds only the member's stocked classes. The inputs are written to
DIRECTORY unless they exist, so that runs of several commits can share them.
"""

import argparse
import re
import threading
import time
import tracemalloc
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import islice
from pathlib import Path

import numpy as np
import psutil

from benchmarks.merge.updates import DRIFT, create_base_model, create_member_update
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.spec import ModelSpec, create_mlp_spec
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.formats.update import Update, encode_row_names
from fedmerge.formats.update_schema import CLASS_NAMES_KEY, CLASS_STATISTIC_KEYS
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.api import create_merge_result, prepare_merge
from fedmerge.merge.local_executor import compute_priorities, run_task_graph

INPUT_WIDTH = 64
BRAND_SIZE = 10
BASE_VERSION = 1
PRINTED_STEP_COUNT = 16


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--classes", type=int, default=200_000)
    parser.add_argument("--features", type=int, default=1280)
    parser.add_argument("--members", type=int, default=45)
    parser.add_argument("--stocked-fraction", type=float, default=0.15)
    parser.add_argument("--missing-fraction", type=float, default=0.25, help="of classes, in no update")
    parser.add_argument("--threads", type=int, default=8)
    return parser.parse_args()


def write_inputs(arguments: argparse.Namespace) -> None:
    """The base's classifier is the discriminant of the class means, which form brands of similar variants."""
    class_count, directory, generator = arguments.classes, arguments.directory, np.random.default_rng(0)
    names = np.array([f"{index:013}" for index in range(class_count)])
    spec = create_mlp_spec([INPUT_WIDTH, arguments.features, class_count], class_names=names.tolist())
    brands = generator.random((-(-class_count // BRAND_SIZE), arguments.features), np.float32)
    means = brands[generator.permutation(class_count) // BRAND_SIZE]
    means += 0.4 * generator.random(means.shape, np.float32)
    base, (weight_name, bias_name) = create_base_model(spec), spec.class_tensor_names
    base[weight_name] = (means - means.mean(axis=0)) / 16
    base[bias_name] = -np.einsum("cd,cd->c", base[weight_name], means + means.mean(axis=0)) / 2
    write_model_file(directory / "base.safetensors", base)
    described_classes = np.flatnonzero(generator.random(class_count) >= arguments.missing_fraction)
    stocked_count = int(arguments.stocked_fraction * class_count)

    def write_update(index: int) -> None:
        member_generator = np.random.default_rng([1, index])
        classes = member_generator.choice(described_classes, stocked_count, replace=False)
        member_base = base | {name: base[name][classes] for name in (weight_name, bias_name)}
        member_spec = spec.resize_classifier(stocked_count)
        update = create_member_update(
            member_spec, index, "kronecker", "shared", 0, BASE_VERSION, member_base, np.arange(stocked_count)
        )
        member_means = means[classes] + DRIFT * member_generator.random(means[classes].shape, np.float32)
        arrays = {
            **update.arrays,
            CLASS_NAMES_KEY: encode_row_names(names[classes].tolist()),
            CLASS_STATISTIC_KEYS.means: member_means.astype(NUMPY_DTYPES["BF16"]),
            CLASS_STATISTIC_KEYS.feature_mean: member_means.mean(axis=0),
        }
        Update(arrays, update.sample_count, BASE_VERSION).save(directory / f"update-{index}.safetensors")

    with ThreadPoolExecutor(arguments.threads) as pool:
        list(pool.map(write_update, range(arguments.members)))
    spec.save(directory / "spec.json")


def sample_memory(samples: list[int], is_finished: threading.Event) -> None:
    """Append the resident bytes apart from mapped files, until ``is_finished`` is set."""
    process = psutil.Process()
    while not is_finished.wait(0.02):
        memory = process.memory_info()
        samples.append(memory.rss - memory.shared)


def count_bytes(result: dict[str, np.ndarray]) -> int:
    return sum(array.nbytes for array in result.values())


def profile_merge(directory: Path, thread_count: int) -> None:
    """With one thread, also trace each task's peak, with the results that a task process would copy."""
    spec, paths = ModelSpec.load(directory / "spec.json"), sorted(directory.glob("update-*"))
    plan, read_tensor = prepare_merge(spec, paths, directory / "base.safetensors", thread_count)
    graph, samples, is_finished = build_task_graph(plan), [], threading.Event()
    durations, peaks, sizes = (dict.fromkeys(graph.tasks, 0.0) for _ in range(3))

    def time_task(task, context):
        if thread_count == 1:
            tracemalloc.start()
        start_time = time.perf_counter()
        result = task.function(context)
        durations[task.key], sizes[task.key] = time.perf_counter() - start_time, count_bytes(result)
        if thread_count == 1:
            copied_bytes = sum(map(sizes.get, task.dependencies)) if task.reads or task.memory_bytes else 0
            peaks[task.key] = tracemalloc.get_traced_memory()[1] + copied_bytes
            tracemalloc.stop()
        return result

    tasks = {key: replace(task, function=partial(time_task, task)) for key, task in graph.tasks.items()}
    threading.Thread(target=sample_memory, args=(samples, is_finished), daemon=True).start()
    start_time, start_cpu_seconds = time.perf_counter(), time.process_time()
    results = run_task_graph(replace(graph, tasks=tasks), read_tensor, thread_count)
    seconds, cpu_seconds = time.perf_counter() - start_time, time.process_time() - start_cpu_seconds
    is_finished.set()
    tasks = {key: replace(task, cost_seconds=durations[key]) for key, task in graph.tasks.items()}
    print(
        f"{seconds:.1f} s, {cpu_seconds:.1f} core-seconds, {max(samples) / 1e9:.2f} GB, "
        f"critical path {max(compute_priorities(replace(graph, tasks=tasks)).values()):.1f} s"
    )
    steps = defaultdict(list)
    for key in sorted(durations, key=durations.get, reverse=True):
        steps[re.sub(r"[/-]\d+$", "", key)].append(key)
    for step, keys in islice(steps.items(), PRINTED_STEP_COUNT):
        seconds, result_bytes = (sum(map(values.get, keys)) for values in (durations, sizes))
        peak = f"peak {max(map(peaks.get, keys)) / 1e6:.0f} MB, " * (thread_count == 1)
        print(
            f"  {step}: {len(keys)} tasks, {seconds:.1f} s, longest {durations[keys[0]]:.1f} s, results "
            f"{result_bytes / 1e6:.0f} MB, {peak}estimate {graph.tasks[keys[0]].memory_bytes / 1e6:.0f} MB"
        )
    result = create_merge_result(graph, results)
    print(f"objective {result.objective!r}, model {result.model_digest[:20]}")
    print(", ".join(f"{kind} {output.digest[:20]}" for kind, output in result.side_outputs.items()))


def main() -> None:
    arguments = parse_arguments()
    if not (arguments.directory / "spec.json").exists():
        arguments.directory.mkdir(parents=True, exist_ok=True)
        write_inputs(arguments)
    profile_merge(arguments.directory, arguments.threads)


if __name__ == "__main__":
    main()
