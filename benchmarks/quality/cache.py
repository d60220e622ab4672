"""Executes runs in worker processes, and stores one JSON file per run so that none is computed twice."""

import hashlib
import json
import multiprocessing
import os
import sys
import time
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait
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
        """Return the metrics of the run's rounds, or None unless all are stored."""
        rounds = read_rounds(self.get_path(run))
        return rounds[: run.round_count] if len(rounds) >= run.round_count else None

    def compute_missing(self, list_runs, worker_count=1, thread_count=1, device="cpu"):
        """Execute the runs of ``list_runs()`` in order, and return the number that failed.

        ``list_runs`` is called again after each run, so it can return runs that depend on earlier results.
        """
        os.environ.update(
            WORKER_ENVIRONMENT, OMP_NUM_THREADS=str(thread_count), OPENBLAS_NUM_THREADS=str(thread_count)
        )
        started_runs, futures, failure_count = set(), {}, 0
        with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as executor:
            while True:
                for run in list_runs():
                    if len(futures) < worker_count and run not in started_runs and not self.load_rounds(run):
                        started_runs.add(run)
                        futures[executor.submit(store_result, run, self.get_path(run), device)] = run
                if not futures:
                    return failure_count
                for future in wait(futures, return_when=FIRST_COMPLETED).done:
                    run = futures.pop(future)
                    failure_count += future.exception() is not None
                    outcome = repr(future.exception()) if future.exception() else self.format_accuracies(run)
                    print(f"{get_overrides(run)}: {outcome}", file=sys.stderr, flush=True)

    def format_accuracies(self, run):
        return " ".join(f"{100 * metrics['accuracy']:.1f}" for metrics in self.load_rounds(run))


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
