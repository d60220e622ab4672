"""Tune every method, run the reporting seeds, and write tables and a plot."""

import argparse
import ast
import os
import sys
from dataclasses import replace
from pathlib import Path

from benchmarks.quality import suites, tuning
from benchmarks.quality.cache import ResultCache
from benchmarks.quality.report import Report
from benchmarks.quality.runs import METHODS
from benchmarks.quality.tasks import TASKS


def parse_assignment(text):
    name, _, value = text.partition("=")
    return name, ast.literal_eval(value) if value[:1].isdigit() or value in ("True", "False") else value


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality", description=__doc__)
    parser.add_argument("--tasks", nargs="*", choices=TASKS, default=TASKS, help="none: report only")
    parser.add_argument("--methods", nargs="+", choices=METHODS, default=METHODS)
    parser.add_argument("--suites", nargs="+", choices=suites.SUITES, default=suites.SUITES)
    parser.add_argument(
        "--set",
        nargs="+",
        type=parse_assignment,
        metavar="FIELD=VALUE",
        help="skip tuning and the suites: run each task and method with these fields of Run, on --seeds",
    )
    parser.add_argument("--seeds", nargs="+", type=int, default=[tuning.TUNING_SEED], help="with --set")
    parser.add_argument("--workers", type=int, default=os.cpu_count(), help="processes")
    parser.add_argument("--threads", type=int, default=1, help="of each process")
    parser.add_argument("--device", default="cpu", help="such as cuda; it also holds the data")
    parser.add_argument(
        "--cache-dir",
        type=Path,
        default=os.environ.get("QUALITY_CACHE_DIRECTORY", Path(__file__).parent / ".cache"),
        help="holds one result per run, and the report; default: $QUALITY_CACHE_DIRECTORY",
    )
    return parser.parse_args()


def run_benchmark():
    arguments = parse_arguments()
    cache = ResultCache(arguments.cache_dir)
    resources = arguments.workers, arguments.threads, arguments.device
    if arguments.set:
        runs = [
            replace(run, task=task, seed=seed, **dict(arguments.set))
            for task in arguments.tasks
            for method in arguments.methods
            for run in tuning.list_initial_runs(tuning.TASK_SOURCES.get(task, task), method)[:1]
            for seed in arguments.seeds
        ]
        failure_count = cache.compute_missing(lambda: runs, *resources)
        for run in filter(cache.load_rounds, runs):
            print(f"{cache.get_path(run)}: {cache.format_accuracies(run)}")
        return int(failure_count > 0)
    failure_count = cache.compute_missing(
        lambda: suites.list_runs(cache, arguments.suites, arguments.tasks, arguments.methods), *resources
    )
    report = Report(cache)
    markdown = report.format_markdown()
    (arguments.cache_dir / "report.md").write_text(markdown, encoding="utf-8")
    report.save_plot(arguments.cache_dir / "accuracy.png")
    print(markdown)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(run_benchmark())
