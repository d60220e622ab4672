"""The task ``fine-grained-resnet`` of benchmarks/quality, with a file of reference inputs.

    python -m benchmarks.reference_file --catalog same --seed 100

The file has new, unlabelled photographs of the members' catalog or of another one, under lighting that no
member has. benchmarks.quality runs the same federation without a file.
"""

import argparse
import json
import tempfile
from pathlib import Path

import safetensors.torch
import torch

from benchmarks.quality import deployment, runs, settings
from benchmarks.quality.fine_grained import create_fine_grained_data

REFERENCE_SEED, REFERENCE_SAMPLE_COUNT = 99, 2048


def write_reference_file(path, catalog_seed):
    """``catalog_seed`` selects the products. Another ``sample_count`` draws other photographs."""
    images = create_fine_grained_data(catalog_seed, sample_count=3000, test_count=1).pool_members().inputs
    order = torch.randperm(len(images), generator=torch.Generator().manual_seed(REFERENCE_SEED))
    safetensors.torch.save_file({"inputs": images[order[:REFERENCE_SAMPLE_COUNT]].half().contiguous()}, path)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--catalog", choices=["same", "other"], default="same")
    parser.add_argument("--seed", type=int, default=100)
    parser.add_argument("--round-count", type=int, default=2)
    arguments = parser.parse_args()
    run = settings.create_tuned_run(
        "fine-grained-resnet", "fedmerge", arguments.seed, round_count=arguments.round_count
    )
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "reference.safetensors")
        write_reference_file(path, arguments.seed if arguments.catalog == "same" else REFERENCE_SEED)
        federation, rounds = runs.execute_run(run), []
        federation.strategy.federation.reference_inputs = path
        for exchange, metrics in enumerate(federation, start=1):
            rounds.append(metrics)
            deployed = deployment.select_fedmerge_models(rounds)[-1]
            figures = {key: round(deployed[key], 4) for key in ("accuracy", "calibration_error")}
            print(json.dumps(vars(arguments) | {"exchange": exchange} | figures), flush=True)


if __name__ == "__main__":
    main()
