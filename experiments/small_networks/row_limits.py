"""Rejected rules for the classifier that members train against, on the runs of ``compare_releases``.

    python -m experiments.small_networks.row_limits constant 2 mixture:shared:recipe:low-rate:0

``constant`` sets the least limit of the rows' norm, and ``weight-change`` sets it to VALUE over the largest
relative change of the hidden weights. ``blend`` adds VALUE times the members' mean head, at the same norm.
"""

import sys
from types import SimpleNamespace

import numpy as np

import fedmerge
from experiments.small_networks.compare_releases import VARIANTS, run_rounds
from fedmerge.merge.classifier import training_scale

RULE, VALUE, merge_with_product = sys.argv[1], float(sys.argv[2]), fedmerge.merge_updates


def compute_relative_change(spec, update, base):
    names = {tensor.name for tensor in spec.tensors if tensor.has_importance} - set(spec.class_tensor_names)
    squared_change = sum(np.square(update.tensors[name] - base[name]).sum() for name in names)
    return np.sqrt(squared_change / sum(np.square(base[name]).sum() for name in names))


def merge_with_rule(spec, updates, base_model, **options):
    min_norm = VALUE if RULE == "constant" else 0.0
    if RULE == "weight-change" and base_model:
        change = max(compute_relative_change(spec, update, base_model) for update in updates)
        min_norm = min(VALUE / float(change), 4.0)
    training_scale._compute_slow_training_norm = lambda *_: min_norm
    tensors = dict(merge_with_product(spec, updates, base_model=base_model, **options).tensors)
    if RULE == "blend":
        mean = {
            n: np.mean([update.tensors[n] for update in updates], axis=0) for n in spec.class_tensor_names
        }
        (weight,) = (name for name in mean if mean[name].ndim == 2)
        factor = VALUE * np.sqrt(tensors[weight].var(axis=0).sum() / mean[weight].var(axis=0).sum())
        tensors |= {name: (tensors[name] + factor * array).astype(np.float32) for name, array in mean.items()}
    return SimpleNamespace(tensors=tensors)


if __name__ == "__main__":
    fedmerge.merge_updates = merge_with_rule
    for argument in sys.argv[3:]:
        *names, variant, seed = argument.split(":")
        print(argument, *(f"{value:.1f}" for value in run_rounds(*names, VARIANTS[variant], int(seed))))
