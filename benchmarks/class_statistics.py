"""What sampling and noise in the class statistics cost in the first round of ``large-catalog``.

    python -m benchmarks.class_statistics --seeds 100 101 102

Each member trains once, and creates three updates from the same weights.
"""

import argparse
from unittest.mock import patch

import torch

from benchmarks.quality.merging import convert_to_arrays
from benchmarks.quality.runs import execute_run
from benchmarks.quality.settings import REPORTING_SEEDS, create_tuned_run
from fedmerge.torch import create_update


def compare_statistics(seed):
    federation = execute_run(create_tuned_run("large-catalog", "fedmerge", seed))
    base_model, default, complete, exact = convert_to_arrays(federation.versions[0].state), {}, {}, {}
    for index, (member, counts) in enumerate(
        zip(federation.members, federation.data.class_counts, strict=True)
    ):
        default[index] = federation.train_member(index, 0)
        arguments, options = (
            (federation.model, member.loader),
            {"base_model": base_model, "class_counts": counts},
        )
        complete[index] = create_update(
            *arguments, base_version=0, importance_sample_count=int(counts.sum()), **options
        )
        with patch("fedmerge.importance.class_statistics.MIN_EXACT_SAMPLE_COUNT", 1):
            exact[index] = create_update(*arguments, base_version=0, **options)
    for name, updates in {"default": default, "all samples": complete, "no noise": exact}.items():
        version = federation.strategy.aggregate_updates(updates, federation.versions)
        new, refitted = map(federation.compute_accuracy, (version.state, version.refitted_state))
        size = version.details["update_size_ratio"]
        print(
            f"seed {seed}, {name}: new {new:.1%}, refitted {refitted:.1%}, update size {size:.3f}", flush=True
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=REPORTING_SEEDS)
    torch.set_num_threads(1)
    for seed in parser.parse_args().seeds:
        compare_statistics(seed)


if __name__ == "__main__":
    main()
