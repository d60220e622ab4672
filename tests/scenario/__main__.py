"""``python -m tests.scenario``: runs and checks one month per seed.

docs/reference/guarantees.md has examples.
"""

import argparse
import json
import logging
import multiprocessing
import shutil
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from tests.history.checker import list_manifests, list_receipts
from tests.history.record import History
from tests.scenario.checker import check_scenario
from tests.scenario.environments import ExternalEnvironment
from tests.scenario.plan import MONTH_ROUND_COUNT, draw_plan
from tests.scenario.queries import list_created_updates

_COUNTED_OPERATIONS = (
    "inject_fault",
    "restore_metadata",
    "restore_from_archive",
    "load_version",
    "fetch_model_change",
)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--output-directory", type=Path, required=True, help="a seed with a history there is only checked")
    add("--first-seed", type=int, default=1)
    add("--seeds", type=int, default=1, help="the number of seeds")
    add("--processes", type=int, default=1, help="the number of seeds that run at once")
    add("--rounds", type=int, default=MONTH_ROUND_COUNT)
    add("--nodes", type=int, default=3, help="the size of each seed's local cluster")
    add("--config", type=Path, help="operator.toml of an existing cluster, into which you inject the faults")
    return parser.parse_args()


def record_history(arguments, seed, directory):
    from tests.scenario.runner import run_scenario, start_environment  # Imports torch.

    logging.getLogger("fedmerge").setLevel(logging.ERROR)
    plan = draw_plan(seed, arguments.rounds, has_node_faults=arguments.config is None)
    if arguments.config:
        return run_scenario(plan, ExternalEnvironment(arguments.config), directory)
    with start_environment(plan, directory, arguments.nodes) as environment:
        return run_scenario(plan, environment, directory)


def check_seed(arguments, seed):
    """Return the seed's counts. The data directories and logs are kept only after a violation."""
    directory = arguments.output_directory.absolute() / f"seed-{seed}"
    history_path = directory.with_suffix(".json.gz")
    if not history_path.exists():
        record_history(arguments, seed, directory).save(history_path)
    history = History.load(history_path)
    violations = check_scenario(history)
    for violation in violations:
        print("VIOLATION", *violation)
    print(f"Seed {seed}: {len(violations)} violations", flush=True)
    if not violations:
        shutil.rmtree(directory, ignore_errors=True)
    return count_events(history) + Counter(failed_seeds=int(bool(violations)), violations=len(violations))


def count_events(history):
    counts = Counter(seeds=1, events=len(history.events))
    counts["receipts"] = len({receipt["upload_id"] for _, receipt in list_receipts(history)})
    for manifest in list_manifests(history).values():
        counts["merges"] += bool(manifest["inputs"])
        counts["model_changes"] += "model_change_digest" in manifest
        counts["merges_with_reference_files"] += "reference_inputs_digest" in manifest
        counts["rollbacks"] += manifest["restores_version"] is not None
    counts["quantized_updates"] = sum(item["is_quantized"] for item in list_created_updates(history).values())
    for event in history.events:
        if event.operation.startswith("operator.") or event.operation in _COUNTED_OPERATIONS:
            counts[event.operation] += 1
        counts["member_crashes"] += event.error == "crashed"
        counts["accidents"] += (
            event.operation == "train_model" and bool(event.arguments["accident"]) and not event.error
        )
    return counts


def main():
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    with ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("fork")) as pool:
        counts = sum(pool.map(partial(check_seed, arguments), seeds), Counter())
    print(json.dumps({"violations": 0, **counts}, sort_keys=True))
    sys.exit(1 if counts["violations"] else 0)


if __name__ == "__main__":
    main()
