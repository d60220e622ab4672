"""Prints one JSON line per run: python -m benchmarks.heads SCENARIO [--head ...] [--seed ...]."""

import argparse
import itertools
import json

import torch

from benchmarks.heads.cluster import run_cluster_rounds
from benchmarks.heads.federation import CLASS_COUNT, MEMBER_COUNT, Federation
from benchmarks.heads.models import HEADS

ROUND_COUNT, ABSENCE_ROUND_COUNT = 4, 3


def run_exchanges(federation, is_trained=None):
    for number in range(1, ROUND_COUNT + 1):
        federation.run_round(is_trained=is_trained)
        yield {"version": number, **federation.measure_model(federation.load_model())}


def run_cluster(federation):
    for number, arrays in enumerate(run_cluster_rounds(federation, ROUND_COUNT), 1):
        yield {"version": number, **federation.measure_model(federation.load_model(arrays))}


def run_baselines(federation):
    """Each member alone, and all pooled, for the steps of all exchanges."""
    members = [
        federation.measure_model(federation.train_baseline([i], ROUND_COUNT)) for i in range(MEMBER_COUNT)
    ]
    yield {
        "model": "best member",
        **{key: max(item[key] for item in members) for key in ("accuracy", "recall")},
    }
    yield {
        "model": "pooled",
        **federation.measure_model(federation.train_baseline(range(MEMBER_COUNT), ROUND_COUNT)),
    }


def compare_classes(federation, is_untrained):
    accuracies, _ = federation.classify_samples(federation.load_model())
    return {
        "version": federation.start.version,
        "untrained_accuracy": float(accuracies[is_untrained].mean()),
        "trained_accuracy": float(accuracies[~is_untrained].mean()),
    }


def run_absence(federation):
    """After the exchanges, the largest member misses three rounds."""
    yield from run_exchanges(federation)
    is_exclusive = ~federation.is_stocked[:-1].any(dim=0)
    yield compare_classes(federation, is_exclusive)
    for _ in range(ABSENCE_ROUND_COUNT):
        federation.run_round(range(MEMBER_COUNT - 1))
        yield compare_classes(federation, is_exclusive)


def run_new_products(federation):
    """The exchanges omit every 20th product, and the next round trains only those."""
    is_new = torch.arange(CLASS_COUNT) % 20 == 0
    yield from run_exchanges(federation, ~is_new)
    yield compare_classes(federation, ~is_new)
    federation.run_round(federation.is_stocked[:, is_new].any(dim=1).nonzero()[:, 0].tolist(), is_new)
    yield compare_classes(federation, ~is_new)


SCENARIOS = {
    "exchanges": run_exchanges,
    "cluster": run_cluster,
    "baselines": run_baselines,
    "absence": run_absence,
    "new-products": run_new_products,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--head", nargs="+", choices=HEADS, default=["linear"])
    parser.add_argument("--importance", choices=["kronecker", "diagonal"], default="kronecker")
    parser.add_argument("--seed", nargs="+", type=int, default=[100, 101, 102])
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    for head, seed in itertools.product(arguments.head, arguments.seed):
        results = list(SCENARIOS[arguments.scenario](Federation(head, arguments.importance, seed)))
        print(json.dumps(vars(arguments) | {"head": head, "seed": seed, "results": results}), flush=True)


if __name__ == "__main__":
    main()
