"""Checks the properties of honest federations on a range of seeds. Exits with 1 on any violation.

python -m tests.properties --first-seed 1000 --seeds 200 --processes 4
"""

import argparse
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import torch

from fedmerge.member.recipe import LARGE_DISCOUNT
from tests.properties.checks import check_seed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1, help="The number of seeds.")
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    all_factors, round_counts = [], Counter()
    with ProcessPoolExecutor(arguments.processes, initializer=torch.set_num_threads, initargs=(1,)) as pool:
        for factors, violations in pool.map(partial(check_seed, exempts_rare_changes=True), seeds):
            all_factors += factors
            for name, messages in violations.items():
                round_counts[name] += len(messages)
                for message in messages:
                    print(f"{name}: {message}", flush=True)
    discount_count = sum(factor <= LARGE_DISCOUNT for factor in all_factors)
    print(f"{discount_count} of {len(all_factors)} updates had a weight factor of at most {LARGE_DISCOUNT}.")
    print(f"Rounds with a violation: {dict(round_counts)}")
    return int(round_counts.total() > 0)


if __name__ == "__main__":
    sys.exit(main())
