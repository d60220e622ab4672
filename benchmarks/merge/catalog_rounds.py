"""Each task's cost in a later round of a changing catalog, and the critical path on nodes of --threads cores.

    python -m benchmarks.merge.catalog_rounds --spec vit.json --named-classes 20000 DIRECTORY

The updates are those of ``benchmarks.round``. The last round's are written to DIRECTORY unless they exist, so
that runs of several commits can share them. Tasks run one at a time, and verify their reads as on a node.
"""

import argparse
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.merge.models import add_model_arguments, create_spec
from benchmarks.round.catalog import CatalogSchedule, create_class_names
from benchmarks.round.traffic import create_profiles
from benchmarks.round.workload import Workload
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import describe_array, write_model_file
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.api import create_merge_result, merge_updates, prepare_merge
from fedmerge.merge.compilation import compile_kernels
from fedmerge.merge.graph import TensorReference
from fedmerge.merge.parallel import TaskPool
from fedmerge.node.executor.extents import read_rows
from fedmerge.node.executor.job import Extent, TensorLocation
from fedmerge.storage.checksums import SegmentChecksums

MIN_PRINTED_SECONDS = 0.25


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_model_arguments(parser)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--named-classes", type=int, default=20_000)
    parser.add_argument("--members", type=int, default=60)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--own-rows", action="store_true", help="an update has only its stocked classes")
    parser.add_argument("--threads", type=int, default=8)
    return parser.parse_args()


def write_inputs(
    directory: Path, spec: ModelSpec, catalog: CatalogSchedule, member_count: int, round_count: int
) -> None:
    """Merge all rounds but the last one, and write that one's spec, base and updates."""
    workload = Workload(spec, "kronecker", "shared", None, 0, True, catalog)
    base = ModelArrays(workload.create_initial_model()).apply_catalog(workload.create_initial_spec())
    base_path = directory / "base.safetensors"

    def write_update(client, round_number, profile) -> Path:
        path = directory / f"update-{profile.index}.safetensors"
        workload.create_update(profile, round_number, client).save(path)
        return path

    for round_number in range(1, round_count + 1):
        write_model_file(base_path, base)
        version = SimpleNamespace(model_digest=compute_file_digest(base_path))
        client = SimpleNamespace(get_version=lambda _, v=version: v, download_model=lambda _: base_path)
        with threadpool_limits(1), ThreadPoolExecutor(4) as pool:
            profiles = create_profiles(member_count, "burst", 0, 0, 0)
            paths = list(pool.map(partial(write_update, client, round_number), profiles))
        active = catalog.get_active_rows(round_number)
        round_spec = spec.resize_classifier(active.stop, create_class_names(range(active.stop)))
        round_spec = round_spec.replace_retired_classes(create_class_names(range(active.start)))
        if round_number < round_count:
            base = merge_updates(round_spec, paths, base_model=base_path).tensors
    round_spec.save(directory / "spec.json")


class StoredTensor(NamedTuple):
    location: TensorLocation
    payload: memoryview
    checksums: SegmentChecksums

    @classmethod
    def from_array(cls, key: str, array: np.ndarray) -> "StoredTensor":
        payload = np.ascontiguousarray(array).reshape(-1).view(np.uint8).data
        location = TensorLocation(describe_array(key, array), [Extent(0, 0, len(payload))])
        return cls(location, payload, SegmentChecksums(payload))


@dataclass(frozen=True)
class CountingContext:
    """Copies and verifies each read, and adds its bytes to ``byte_counts``."""

    tensors: dict[TensorReference, StoredTensor]
    results: dict
    byte_counts: Counter

    def get_result(self, task_key):
        return self.results[task_key]

    def read_tensor(self, input_index, key, rows=None):
        location, payload, checksums = self.tensors[input_index, key]

        def copy_bytes(offset: int, size: int) -> memoryview:
            return np.frombuffer(payload, np.uint8, size, offset).copy().data

        def read_extent(extent: Extent) -> memoryview:
            self.byte_counts[input_index, key] += extent.size
            return checksums.read_verified(copy_bytes, slice(extent.offset, extent.offset + extent.size))

        return read_rows(location, rows, read_extent)


class TaskCost(NamedTuple):
    """``end_seconds`` is the length of the longest path that ends with the task."""

    cpu_seconds: float
    wall_seconds: float
    end_seconds: float
    byte_counts: Counter


def profile_tasks(directory: Path, thread_count: int) -> tuple[dict[str, TaskCost], str]:
    """Return the cost of each task, and the model's digest."""
    spec, paths = ModelSpec.load(directory / "spec.json"), sorted(directory.glob("update-*"))
    plan, read_tensor = prepare_merge(spec, paths, directory / "base.safetensors", thread_count)
    references = [(-1, f"weight/{tensor.name}") for tensor in spec.tensors]
    references += [(index, key) for index, summary in enumerate(plan.inputs) for key in summary.keys]
    tensors = {item: StoredTensor.from_array(item[1], read_tensor(*item)) for item in references}
    graph, pool, results, costs = build_task_graph(plan), TaskPool(thread_count), {}, {}
    for key, task in graph.tasks.items():
        context = CountingContext(tensors, results, Counter())
        start_cpu_seconds, start_time = time.process_time(), time.perf_counter()
        is_skipped = task.condition_key and not results[task.condition_key]
        results[key] = {} if is_skipped else pool.run_task(task.function, context)
        cpu_seconds, seconds = time.process_time() - start_cpu_seconds, time.perf_counter() - start_time
        start_seconds = max((costs[item].end_seconds for item in task.dependencies), default=0)
        costs[key] = TaskCost(cpu_seconds, seconds, start_seconds + seconds, context.byte_counts)
    pool.shutdown(wait=True)
    return costs, create_merge_result(graph, results).model_digest


def main() -> None:
    arguments = parse_arguments()
    compile_kernels()
    if not (arguments.directory / "spec.json").exists():
        arguments.directory.mkdir(parents=True, exist_ok=True)
        count = arguments.named_classes
        catalog = CatalogSchedule(count, count // 200, 0.15, arguments.own_rows)
        spec = create_spec(arguments).resize_classifier(count)
        write_inputs(arguments.directory, spec, catalog, arguments.members, arguments.rounds)
    costs, digest = profile_tasks(arguments.directory, arguments.threads)
    print(f"{'Task':60} {'CPU, s':>7} {'Wall, s':>7} {'End, s':>7} {'Read, MB':>8}")
    for key, (cpu_seconds, seconds, end_seconds, byte_counts) in costs.items():
        if cpu_seconds >= MIN_PRINTED_SECONDS:
            megabytes = byte_counts.total() / 1e6
            print(f"{key[-60:]:60} {cpu_seconds:7.2f} {seconds:7.2f} {end_seconds:7.2f} {megabytes:8.0f}")
    cpu_seconds = sum(cost.cpu_seconds for cost in costs.values())
    critical_seconds = max(cost.end_seconds for cost in costs.values())
    print(f"{cpu_seconds:.1f} CPU seconds, critical path {critical_seconds:.1f} s, model {digest[:16]}")


if __name__ == "__main__":
    main()
