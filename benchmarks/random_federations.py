"""Compares each version of the random federations of ``tests.properties`` with its base and two plain means.

    python -m benchmarks.random_federations --first-seed 410000 --seeds 200 --processes 4

It prints one JSON line per round, and then the number of rounds that violate each property.
"""

import argparse
import json
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import torch

from fedmerge.member.recipe import LARGE_DISCOUNT
from tests.properties.checks import MAX_ACCURACY_DEFICIT, MAX_CHANGED_PREDICTION_FRACTION, measure_permutation
from tests.properties.federation import Federation
from tests.properties.plan import ROUND_COUNT, draw_plan

COMPARED_MODELS = ("base", "plain_mean", "plain_mean_without_rare_changes")


def measure_federation(seed):
    """Return one record per round. A round that rejects every update ends the federation."""
    federation, records = Federation(draw_plan(seed)), []
    for number in range(1, ROUND_COUNT + 1):
        updates = federation.train_members()
        merged = federation.merge_updates(updates)
        reports = merged.reports.values()
        record = {
            "seed": seed,
            "round": number,
            "updates": len(reports),
            "rejected_updates": sum(bool(report.rejection_code) for report in reports),
            "discounted_updates": sum(report.weight_factor <= LARGE_DISCOUNT for report in reports),
        }
        if merged.result is None:
            return [*records, record]
        models = {
            "version": merged.result.tensors,
            "base": federation.models.get(federation.version),
            "plain_mean": federation.compute_plain_mean(updates),
            "plain_mean_without_rare_changes": federation.compute_plain_mean(updates, True),
        }
        record |= {name: federation.compute_accuracy(model) for name, model in models.items() if model}
        index = list(updates)[(seed + number - 1) % len(updates)]
        records.append(record | {"changed_predictions": measure_permutation(federation, updates, index)})
        federation.publish_round(merged)
    return records


def count_outcomes(record):
    counts = Counter({key: record[key] for key in ("updates", "rejected_updates", "discounted_updates")})
    if "version" in record:
        counts["versions"] = 1
        counts["depends_on_unit_order"] = record["changed_predictions"] > MAX_CHANGED_PREDICTION_FRACTION
        for name in record.keys() & COMPARED_MODELS:
            counts[f"below_{name}"] = record["version"] < record[name] - MAX_ACCURACY_DEFICIT
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1, help="The number of seeds.")
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    seeds, totals = range(arguments.first_seed, arguments.first_seed + arguments.seeds), Counter()
    with ProcessPoolExecutor(arguments.processes, initializer=torch.set_num_threads, initargs=(1,)) as pool:
        for records in pool.map(measure_federation, seeds):
            for record in records:
                print(json.dumps(record), flush=True)
                totals.update(count_outcomes(record))
    print(json.dumps({key: int(count) for key, count in sorted(totals.items())}))


if __name__ == "__main__":
    main()
