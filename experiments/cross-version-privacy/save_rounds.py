"""Saves the updates of a task's first rounds, each trained twice with different seeds.

Arguments: TASK OUTPUT_DIRECTORY [RATE_FACTOR [ROUND_COUNT [MEMBER_COUNT, for catalog-small]]]
"""

import copy
import sys
from dataclasses import replace
from pathlib import Path

from benchmarks.quality.merging import convert_to_arrays
from benchmarks.quality.runs import execute_run
from benchmarks.quality.settings import create_tuned_run
from benchmarks.quality.tasks import TASKS, create_catalog_task
from fedmerge.formats.tensor_file import write_model_file


def main(task, output_directory, rate_factor=1, round_count=3, member_count=None):
    if member_count:
        TASKS[task] = create_catalog_task(300, class_count=1000, member_count=int(member_count))
    run = create_tuned_run(task, "fedmerge", rate_factor=float(rate_factor))
    federation = execute_run(run)
    for base_number in range(int(round_count)):
        directory, updates = Path(output_directory, task, str(base_number + 1)), {}
        directory.mkdir(parents=True)
        write_model_file(directory / "base", convert_to_arrays(federation.versions[base_number].state))
        for index, member in enumerate(federation.members):
            drift_state = copy.deepcopy(member.trainer.state)
            federation.run = replace(run, seed=run.seed + 1)
            federation.train_member(index, base_number).save(directory / f"reseeded-{index:02}")
            federation.run, member.trainer.state = run, drift_state
            updates[index] = federation.train_member(index, base_number)
            updates[index].save(directory / f"update-{index:02}")
        federation.publish_version(base_number + 1, updates)


if __name__ == "__main__":
    main(*sys.argv[1:])
