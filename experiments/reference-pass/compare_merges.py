"""Merges each round of ``benchmarks.unfreezing`` with float32 and with int16 passes.

    PYTHONPATH=. python experiments/reference-pass/compare_merges.py dinov2 --seed 100 [--file]

See journal/design/reference-pass-time.md.
"""

import argparse
import math
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
import torch
from safetensors.numpy import save_file

import fedmerge.torch
from benchmarks import unfreezing
from fedmerge.merge.algorithms import ALGORITHMS
from fedmerge.merge.reference.parameters import ReferenceParameters
from fedmerge.merge.rules import MergeRules
from fedmerge.torch.simulation.federation import SimulatedFederation

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("workload", choices=unfreezing.WORKLOADS)
parser.add_argument("--seed", type=int, default=100)
parser.add_argument("--round-count", type=int, default=2)
parser.add_argument("--file", action="store_true", help="use 512 training images as the reference inputs")
parser.set_defaults(head="linear", algorithm_version=5)
arguments = parser.parse_args()
workload = unfreezing.WORKLOADS[arguments.workload]
torch.set_flush_denormal(True)
torch.manual_seed(arguments.seed)
sample_images = workload.create_sampler()
unfreezing.WORKLOADS[arguments.workload] = workload._replace(create_sampler=lambda: sample_images)


def draw_images(count):
    labels = torch.arange(count) % unfreezing.CLASS_COUNT
    images = torch.nn.functional.interpolate(sample_images(labels), workload.image_size, mode="bilinear")
    return images.expand(-1, 3, -1, -1).contiguous(), labels


class ComparingFederation(SimulatedFederation):
    def merge_updates(self, updates):
        logits = []
        for cost in (math.inf, 0):
            rules = MergeRules(reference_parameters=ReferenceParameters(min_packed_cost=cost))
            ALGORITHMS[5] = replace(ALGORITHMS[5], rules=rules)
            version = super().merge_updates(updates)
            fedmerge.torch.load_model(model, version.model)
            with torch.no_grad():
                logits.append(torch.cat([model(batch) for batch in test_images.split(100)]).log_softmax(1))
        exact, packed = logits
        print(
            vars(arguments), "version", len(self.versions),
            "accuracies", [(item.argmax(1) == test_labels).float().mean().item() for item in logits],
            "log losses", [torch.nn.functional.nll_loss(item, test_labels).item() for item in logits],
            "changed predictions", np.count_nonzero(exact.argmax(1) != packed.argmax(1)),
            "logit error", ((packed - exact).norm() / exact.norm()).item(),
            flush=True,
        )  # fmt: skip
        return version


test_images, test_labels = draw_images(2000)
model = torch.nn.Sequential()
model.backbone = workload.create_backbone()
model.head = unfreezing.HEADS["linear"](workload.feature_count, unfreezing.CLASS_COUNT)
model.eval()
with tempfile.TemporaryDirectory() as directory:
    file = Path(directory, "reference.safetensors") if arguments.file else None
    if file:
        save_file({"inputs": draw_images(512)[0].numpy()}, file)
    unfreezing.SimulatedFederation = lambda spec, **options: ComparingFederation(
        spec, reference_inputs=file, **options
    )
    list(unfreezing.run_federation(arguments, Path(directory)))
