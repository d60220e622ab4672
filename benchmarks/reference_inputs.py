"""The first versions with and without the measurement on reference inputs, on a task of benchmarks/quality.

    python -m benchmarks.reference_inputs shelf-resnet --seed 100 --independent

Each round's updates are merged twice: with the spec's backbone, which the members continue from, and without.
"""

import argparse
import json
import time

import numpy as np
import torch

from benchmarks.quality import merging, settings, simulation, training
from benchmarks.quality.tasks import TASKS
from fedmerge import Update
from fedmerge.formats.reference import FEATURES_KEY_PATTERN
from fedmerge.merge.compilation import compile_kernels


def remove_features(update):
    """A spec without a backbone refuses the features that members upload for a large one."""
    arrays = {key: array for key, array in update.arrays.items() if not FEATURES_KEY_PATTERN.match(key)}
    return Update(arrays, update.sample_count, update.base_version, update.base_digest)


def compare_merges(federation, number):
    """Train the members from version ``number``, publish the next one, and return the round's figures."""
    task, data, strategy = federation.task, federation.data, federation.strategy
    updates, accuracies, figures, spec = {}, [], {"version": number + 1}, strategy.federation.spec
    for index in range(len(data.members)):
        if not federation.versions:
            start = training.create_model(task, data.class_count, 1000 * federation.run.seed + index + 1)
            federation.model.load_state_dict(start.state_dict())
        updates[index] = federation.train_member(index, number)
        if not federation.versions:
            accuracies.append(federation.compute_accuracy(training.copy_state(federation.model)))
    for name, backbone in (("predicted", None), ("measured", spec.backbone)):
        strategy.federation.spec, start_time = (
            spec.model_copy(update={"backbone": backbone}),
            time.process_time(),
        )
        inputs = updates if backbone else {index: remove_features(item) for index, item in updates.items()}
        version = strategy.aggregate_updates(inputs, federation.versions)
        figures[name] = {"cpu_seconds": round(time.process_time() - start_time, 1)}
        metrics = federation.compute_metrics(version.state)
        figures[name] |= {key: round(metrics[key], 3) for key in ("accuracy", "calibration_error")}
        if accuracies:
            figures[name]["beaten_member_count"] = sum(value < metrics["accuracy"] for value in accuracies)
    if accuracies:
        figures |= {
            "median_member": round(np.median(accuracies), 3),
            "best_member": round(max(accuracies), 3),
        }
    federation.versions[number + 1] = version
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("--seed", type=int, default=settings.REPORTING_SEEDS[0])
    parser.add_argument("--round-count", type=int, default=2)
    parser.add_argument("--independent", action="store_true", help="Give each member its own initial model.")
    arguments = parser.parse_args()
    torch.set_flush_denormal(True)
    compile_kernels()
    task, run = TASKS[arguments.task], settings.create_tuned_run(arguments.task, "fedmerge", arguments.seed)
    federation = simulation.Federation(run, task, task.create_data(run.seed), merging.MergeStrategy)
    if arguments.independent:
        federation.versions = {}
    for number in range(arguments.round_count):
        print(
            json.dumps({"task": run.task, "seed": run.seed} | compare_merges(federation, number)), flush=True
        )


if __name__ == "__main__":
    main()
