"""Executes runs in worker processes, and stores one JSON file per run so that none is computed twice."""

import hashlib
import json
import multiprocessing
import os
import time
import traceback
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from filelock import FileLock

from benchmarks.quality.fingerprints import compute_fingerprint, get_overrides
from benchmarks.quality.runs import ALGORITHMS, execute_run
from benchmarks.quality.tasks import TASKS
from fedmerge.errors import InvalidInputError

# glibc otherwise unmaps every large tensor when it is freed, and each step then pays for the page faults.
WORKER_ENVIRONMENT = {"MALLOC_MMAP_THRESHOLD_": str(2**30), "MALLOC_TRIM_THRESHOLD_": str(2**30)}


class ResultCache:
    """A key covers a run's code and fields, except ``round_count``: a long run contains a short one."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.directory.mkdir(parents=True, exist_ok=True)

    def get_path(self, run):
        fingerprint = compute_fingerprint((TASKS[run.task], ALGORITHMS[run.algorithm]))
        key = json.dumps(get_overrides(run) | {"round_count": None, "code": fingerprint}, sort_keys=True)
        return (
            self.directory
            / f"{run.task}-{run.algorithm}-{hashlib.sha256(key.encode()).hexdigest()[:12]}.json"
        )

    def load_rounds(self, run):
        """Return the metrics of those of the run's rounds that are stored."""
        return read_rounds(self.get_path(run))[: run.round_count]

    def compute_missing(self, runs, worker_count=1, thread_count=1, device="cpu"):
        """Execute ``runs`` in order, print their accuracies, and return the number that failed."""
        os.environ.update(
            WORKER_ENVIRONMENT, OMP_NUM_THREADS=str(thread_count), OPENBLAS_NUM_THREADS=str(thread_count)
        )
        with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as executor:
            futures = {executor.submit(store_result, run, self.get_path(run), device): run for run in runs}
            for future in as_completed(futures):
                if error := future.exception():
                    traceback.print_exception(error)
                print(
                    get_overrides(futures[future]),
                    format_rounds(self.load_rounds(futures[future])),
                    flush=True,
                )
        return sum(future.exception() is not None for future in futures)


def format_rounds(rounds):
    """Return the accuracies of each version t, of t - 1 refitted, and of t with an exact classifier."""
    models = {"version": rounds} | {
        key: [m[key] for m in rounds if key in m] for key in ("refitted", "exact")
    }
    return "".join(
        f"\n{key:>10}" + "".join(f"{100 * metrics['accuracy']:6.1f}" for metrics in values)
        for key, values in models.items()
        if values
    )


def read_rounds(path):
    return json.loads(path.read_text())["rounds"] if path.exists() else []


def iterate_rounds(run, device):
    """Yield the metrics of ``run.round_count`` rounds. Once training has diverged, every round scores 0."""
    round_count = 0
    try:
        for metrics in execute_run(run, device):
            if metrics["accuracy"] == 0:
                break
            round_count += 1
            yield metrics
    except InvalidInputError as error:
        if error.code != "non_finite_value":
            raise
    yield from [{"accuracy": 0.0}] * (run.round_count - round_count)


def store_result(run, path, device):
    """Execute the run, and rewrite ``path`` after each round that it does not have yet."""
    with FileLock(path.with_suffix(".lock")):
        stored_count = len(read_rounds(path))
        if stored_count >= run.round_count:
            return
        rounds, start_time = [], time.process_time()
        for metrics in iterate_rounds(run, device):
            rounds.append(metrics | {"cpu_seconds": time.process_time() - start_time})
            if len(rounds) > stored_count:
                temporary_path = path.with_suffix(".tmp")
                temporary_path.write_text(
                    json.dumps({"run": get_overrides(run), "device": device, "rounds": rounds})
                )
                temporary_path.replace(path)
