"""Measure the accuracy that 8-bit changes cost, on the tasks of ``benchmarks.quality``.

A run prints one JSON line per exchange. With ``--exact``, neither updates nor versions are quantised.
Otherwise ``exact_merge`` is the accuracy of the same round's merge without quantisation, which is free of
the noise that two diverging training runs have.
"""

import argparse
import json
import time
from contextlib import nullcontext
from unittest.mock import patch

import torch

from benchmarks.quality import merging, settings, simulation, training
from benchmarks.quality.tasks import TASKS
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import CODES_PREFIX, WEIGHT_PREFIX


def disable_version_quantization():
    return patch("fedmerge.merge.quantized_outputs.has_model_change", return_value=False)


def count_codes(arrays):
    return sum(array.size for key, array in arrays.items() if key.startswith(CODES_PREFIX))


def restore_weights(update, state):
    """Return ``update`` with the exact weights of ``state`` in place of its codes and scales."""
    weights = merging.convert_to_arrays(state)
    arrays = update.decode_changes(weights).arrays
    arrays = arrays | {WEIGHT_PREFIX + name: weights[name] for name in update.quantized_names}
    return Update(arrays, update.sample_count, update.base_version, update.base_digest)


class ComparingFederation(simulation.Federation):
    """Its metrics have the quantised shares of the model's elements, and skip the exact classifier."""

    def execute_round(self, round_index):
        updates, exact_updates, metrics = {}, {}, {}
        participants = simulation.list_participants(self.task, self.data, self.run.seed, round_index)
        for index, base_number in participants.items():
            updates[index] = self.train_member(index, base_number)
            exact_updates[index] = restore_weights(updates[index], training.copy_state(self.model))
        if self.strategy.quantizes_changes:
            with disable_version_quantization():
                exact_version = self.strategy.aggregate_updates(exact_updates, self.versions)
            metrics["exact_merge"] = self.compute_accuracy(exact_version.state)
        version = self.publish_version(round_index + 1, updates)
        element_count = sum(tensor.numel() for tensor in version.state.values())
        change = version.server_state.outcome.result.model_change
        code_count = sum(count_codes(update.arrays) for update in updates.values())
        return metrics | {
            "accuracy": self.compute_accuracy(version.state),
            "update_share": code_count / len(updates) / element_count,
            "version_share": count_codes(change) / element_count if change else 0.0,
        }


def run_benchmark():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quantized_changes", description=__doc__)
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("--seed", type=int, default=settings.REPORTING_SEEDS[0])
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--exact", action="store_true")
    parser.add_argument("--device", default="cpu")
    arguments = parser.parse_args()
    torch.set_flush_denormal(True)
    task = TASKS[arguments.task]
    run = settings.create_tuned_run(arguments.task, "fedmerge", arguments.seed, round_count=arguments.rounds)
    data = task.create_data(run.seed).move_to_device(arguments.device)
    federation = ComparingFederation(run, task, data, merging.MergeStrategy)
    federation.strategy.quantizes_changes = not arguments.exact
    with disable_version_quantization() if arguments.exact else nullcontext():
        for exchange, metrics in enumerate(federation, start=1):
            line = vars(arguments) | {"exchange": exchange, "cpu_seconds": round(time.process_time())}
            print(json.dumps(line | metrics), flush=True)


if __name__ == "__main__":
    run_benchmark()
