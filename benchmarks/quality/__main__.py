"""Execute runs with their tuned settings or on a grid, and write tables and a plot of the stored results."""

import argparse
import ast
import itertools
import os
import sys

from benchmarks.quality import settings
from benchmarks.quality.artifacts import CACHE_DIRECTORY
from benchmarks.quality.cache import ResultCache
from benchmarks.quality.report import Report
from benchmarks.quality.runs import METHODS
from benchmarks.quality.tasks import TASKS

CPU_TASKS = [name for name in TASKS if name not in ("fine-grained-resnet-50", "product-images-resnet-18")]


def parse_assignment(text):
    """Return a (field, value) pair for each value of ``FIELD=VALUE/VALUE``."""
    name, _, values = text.partition("=")
    return [
        (name, ast.literal_eval(value) if value[:1].isdigit() or value in ("True", "False") else value)
        for value in values.split("/")
    ]


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality", description=__doc__)
    parser.add_argument("--tasks", nargs="*", choices=TASKS, default=CPU_TASKS, help="none: print the report")
    parser.add_argument("--methods", nargs="+", choices=METHODS, default=["fedmerge", "scaffold", "pooled"])
    parser.add_argument(
        "--set",
        nargs="+",
        type=parse_assignment,
        default=[],
        metavar="FIELD=VALUE[/VALUE...]",
        help="override fields of Run, or set rate_factor; every combination of values is executed",
    )
    parser.add_argument("--seeds", nargs="+", type=int, default=settings.REPORTING_SEEDS)
    parser.add_argument("--workers", type=int, default=os.cpu_count(), help="processes")
    parser.add_argument("--threads", type=int, default=1, help="of each process")
    parser.add_argument("--device", default="cpu", help="such as cuda; it also holds the data")
    return parser.parse_args()


def run_benchmark():
    arguments = parse_arguments()
    cache = ResultCache(CACHE_DIRECTORY)
    runs = [
        settings.create_tuned_run(task, method, seed, **dict(overrides))
        for task, method, seed, *overrides in itertools.product(
            arguments.tasks, arguments.methods, arguments.seeds, *arguments.set
        )
    ]
    failure_count = cache.compute_missing(runs, arguments.workers, arguments.threads, arguments.device)
    if not runs:
        report = Report(cache, arguments.seeds)
        report.save_plot(CACHE_DIRECTORY / "accuracy.png")
        print(report.format_markdown())
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(run_benchmark())
