"""Balanced accuracy, and that on the classes that one input stocks, without and with the secret noise.

Arguments: ROUND_DIRECTORY INPUT_COUNT...

ROUND_DIRECTORY is from save_rounds.py. To freeze the first block, its trained change is reset.
"""

import sys
from collections import defaultdict
from pathlib import Path
from unittest.mock import patch

import numpy as np
from compare_designs import TRIAL_COUNT, sample_merge

from benchmarks.quality.metrics import average_by_class, classify_samples
from benchmarks.quality.runs import execute_run
from benchmarks.quality.settings import create_tuned_run
from benchmarks.quality.tasks import TASKS, create_catalog_task
from fedmerge import Update, merge_updates, read_model
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS
from fedmerge.merge.algorithms import ALGORITHMS
from fedmerge.rounds.disclosure import choose_noise_variance


def main(directory, input_counts):
    updates, reseeded = ([*map(Update.load, sorted(directory.glob(p)))] for p in ("update-*", "reseeded-*"))
    TASKS["catalog-small"] = create_catalog_task(300, class_count=1000, member_count=len(updates))
    federation = execute_run(create_tuned_run(directory.parent.name, "fedmerge"))
    spec, base = federation.strategy.spec, read_model(directory / "base")
    frozen = {f"weight/{name}": array for name, array in base.items() if name.startswith("blocks.0.")}

    def measure_accuracies(inputs, noise_variance=0.0, rare_variance=1.0):
        with patch.dict(vars(ALGORITHMS[3].rules.blinding_parameters), rare_row_variance=rare_variance):
            result = merge_updates(
                spec, inputs, base_model=base, thread_count=1, noise_variance=noise_variance
            )
        federation.model.load_state_dict(federation.strategy.convert_to_state(result.tensors))
        accuracies = average_by_class(
            classify_samples(federation.model, federation.data.test)[0], federation.data
        )
        classes = np.concatenate([item.arrays[CLASS_STATISTIC_KEYS.classes] for item in inputs])
        is_exclusive = np.bincount(classes, minlength=len(accuracies)) == 1
        return [100 * accuracies.mean().item(), 100 * accuracies[is_exclusive].mean().item()]

    def freeze_block(inputs):
        return [Update(item.arrays | frozen, item.sample_count, item.base_version) for item in inputs]

    for input_count in input_counts:
        rows = defaultdict(list)
        for trial in range(TRIAL_COUNT):
            order = np.random.default_rng(trial).permutation(len(updates))[:input_count]
            inputs = [updates[index] for index in order]
            for case, source in (("exact repetition", updates), ("new seeds", reseeded)):
                present, merges = [source[index] for index in order[:-1]], [sample_merge(spec, base, inputs)]
                merge, plain = sample_merge(spec, base, present), measure_accuracies(present)
                for label in (case, "second exact repetition")[: 1 + (source is updates)]:
                    variance = choose_noise_variance([*merges, merge])
                    merges.append(merge._replace(noise_variance=variance))
                    rows[label].append(
                        [variance, *plain, *(measure_accuracies(present, variance) if variance else plain)]
                    )
            rare = [inputs[0], *freeze_block(inputs[1:])]
            plain = measure_accuracies(rare, rare_variance=0.0)
            rows["one trains a block"].append([1, *plain, *measure_accuracies(rare)])
            rows["that block unmerged"].append([0, *plain, *measure_accuracies(freeze_block(inputs))])
        for case, values in rows.items():
            cells = " | ".join(f"{value:.1f}" for value in np.mean(values, axis=0))
            print(f"| {directory.name} | {input_count} | {case} | {cells} |", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), map(int, sys.argv[2:]))
