"""Time ``fedmerge merge`` on generated updates: ``python -m benchmarks.merge --help``."""

import argparse
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from threadpoolctl import threadpool_limits

from benchmarks.merge.models import add_model_arguments, create_spec
from benchmarks.merge.task_profile import profile_merge
from benchmarks.merge.updates import create_base_model, create_member_update
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.merge.compilation import compile_kernels
from fedmerge.system import get_core_count


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.merge", description=__doc__)
    add_model_arguments(parser)
    parser.add_argument("--members", type=int, default=60)
    parser.add_argument("--importance", nargs="+", default=["diagonal", "kronecker"])
    parser.add_argument("--start", nargs="+", default=["shared", "independent"])
    parser.add_argument("--realignment-count", type=int, help="default: 0 from independent starts, else 2")
    parser.add_argument("--threads", type=int, default=get_core_count())
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--profile", action="store_true", help="also time each task, in this process")
    return parser.parse_args()


def write_updates(spec: ModelSpec, arguments: argparse.Namespace, importance, start, directory: Path):
    """Return the paths of the updates, and that of the base model if the start is shared."""
    base_model = create_base_model(spec, arguments.seed) if start == "shared" else None

    def write_update(index: int) -> Path:
        path = directory / f"{index}.safetensors"
        create_member_update(spec, index, importance, start, arguments.seed, None, base_model).save(path)
        return path

    with threadpool_limits(1), ThreadPoolExecutor(min(arguments.threads, 16)) as pool:
        paths = list(pool.map(write_update, range(arguments.members)))
    if base_model:
        write_model_file(directory / "base.safetensors", base_model)
    os.sync()  # Otherwise writeback competes with the timed merge.
    return paths, directory / "base.safetensors" if base_model else None


def time_command(command: list[str]) -> tuple[float, int, dict]:
    """Return the wall seconds, the peak memory apart from mapped files, and the JSON output."""
    start_time, peak_bytes = time.perf_counter(), 0
    with psutil.Popen(command, stdout=subprocess.PIPE) as process:
        while process.status() != psutil.STATUS_ZOMBIE:
            memory = process.memory_info()
            peak_bytes = max(peak_bytes, memory.rss - memory.shared)
            time.sleep(0.02)
        return time.perf_counter() - start_time, peak_bytes, json.load(process.stdout)


def run_case(spec: ModelSpec, arguments: argparse.Namespace, importance, start, directory: Path) -> None:
    paths, base_path = write_updates(spec, arguments, importance, start, directory)
    spec.save(directory / "spec.json")
    realignment_count = arguments.realignment_count
    if realignment_count is None:
        realignment_count = 2 if start == "shared" else 0
    command = [sys.executable, "-m", "fedmerge", "merge", "--json", f"--spec={directory}/spec.json"]
    command += [f"--output={directory}/model.safetensors", f"--threads={arguments.threads}"]
    command += [f"--realignment-count={realignment_count}", *map(str, paths)]
    command += [f"--base-model={base_path}"] if base_path else []
    seconds, peaks, outputs = zip(*(time_command(command) for _ in range(arguments.repeats)), strict=True)
    output = outputs[0]
    digests = {item["model_digest"] for item in outputs}
    line = (
        f"{importance} {start}: {' '.join(f'{value:.1f}' for value in seconds)} s, "
        f"{max(peaks) / 1e9:.1f} GB, J/J0 {output['objective'] / output['unaligned_objective']:.3f}"
    )
    if arguments.profile:
        digest, report = profile_merge(spec, paths, base_path, realignment_count, arguments.threads)
        digests.add(digest)
        line += f"\n  {report}"
    print(line, flush=True)
    if len(digests) != 1 or output["aligned"] != (start == "independent"):
        raise SystemExit(f"Wrong result: digests={digests}, aligned={output['aligned']}, start={start}.")


def main() -> None:
    arguments = parse_arguments()
    spec = create_spec(arguments)
    compile_kernels()
    parameter_count = sum(tensor.element_count for tensor in spec.tensors)
    print(f"{parameter_count / 1e6:.1f} M parameters, {arguments.members} members")
    for importance, start in itertools.product(arguments.importance, arguments.start):
        with tempfile.TemporaryDirectory() as directory:
            run_case(spec, arguments, importance, start, Path(directory))


if __name__ == "__main__":
    main()
