"""Measures each design for a repeated merge: what it reveals of an absent member, and its accuracy.

Arguments: ROUND_DIRECTORY INPUT_COUNT [DESIGN...]

ROUND_DIRECTORY is from save_rounds.py. The rejected designs change the updates before an ordinary merge.
"""

import sys
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.quality.runs import execute_run
from benchmarks.quality.settings import create_tuned_run
from fedmerge import Update, merge_updates, read_model
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, get_kronecker_keys
from fedmerge.merge.classifier.estimation import estimate_classes
from fedmerge.merge.shares import weigh_sample_counts
from fedmerge.rounds.disclosure import SampledInput, SampledMerge, choose_noise_variance

TRIAL_COUNT = 3
GENERATOR = np.random.default_rng(0)


def draw_normal(*shape):
    return GENERATOR.standard_normal(shape, np.float32)


def draw_structured_noise(change):
    return change @ (draw_normal(*change.T.shape) @ change) / np.linalg.norm(change)


# Each returns noise with the squared norm of ``change``.
NOISE_KINDS = {
    "row-factors": lambda change: change * draw_normal(len(change), 1),
    "element-factors": lambda change: change * draw_normal(*change.shape),
    "structured": draw_structured_noise,
}
DESIGNS = (
    "merge-of-three",
    "mean-of-three",
    "none",
    "input-factors",
    *NOISE_KINDS,
    "product",
    "new-seed",
    "product-new-seed",
)


def perturb_updates(updates, base, names, design, noise_variance):
    factors = GENERATOR.permutation(np.linspace(-0.6, 0.6, len(updates)))
    scale = (noise_variance / (len(updates) - 1)) ** 0.5

    def perturb_update(update, factor):
        arrays = dict(update.arrays)
        for name in names:
            change = update.tensors[name] - base[name]
            noise = factor * change if design == "input-factors" else scale * NOISE_KINDS[design](change)
            arrays[f"weight/{name}"] = (update.tensors[name] + noise).astype(np.float32)
        return Update(arrays, update.sample_count, update.base_version)

    return list(map(perturb_update, updates, factors))


def estimate_noisy_classes(noise_variance, groups, *arguments):
    """Add to each class mean a random mixture of all means, as large as one input's sampling error."""
    classes = estimate_classes(groups, *arguments)
    class_count = len(classes.means)
    holder_counts = np.bincount(np.concatenate([m.statistics.classes for m in groups[0]]), None, class_count)
    directions = draw_normal(class_count, class_count) @ classes.means / np.linalg.norm(classes.means)
    scales = np.sqrt(noise_variance * classes.errors / np.maximum(holder_counts, 1)) * draw_normal(
        class_count
    )
    return classes._replace(means=(classes.means + scales[:, None] * directions).astype(np.float32))


def compute_explained_share(blocks):
    """Each block is (1 + known count, ...): the true change and the downloads. Each has its own fit."""
    matrices = [block.reshape(len(block), -1).astype(np.float64).T for block in blocks]
    residuals = (m[:, 0] - m[:, 1:] @ np.linalg.lstsq(m[:, 1:], m[:, 0])[0] for m in matrices)
    return 1 - sum(r @ r for r in residuals) / sum(m[:, 0] @ m[:, 0] for m in matrices)


def split_spectrum(stack):
    """Return 16 bands in the singular vectors of the last download."""
    left, _, right = np.linalg.svd(stack[-1])
    bands = np.split(left.T @ stack @ right.T, [len(left) // part for part in (16, 4, 2)], 1)
    return [b for band in bands for b in np.split(band, [len(right) // part for part in (16, 4, 2)], 2)]


def measure_recovery(layers, base, target, own, results):
    """Return the explained share with a fit per tensor, row and band, and on the layers' main inputs."""
    stacks, projections = [], []
    for layer in layers:
        name = layer.weight
        steps = [result.mean_step.read_change(name) for result in results if result.mean_step]
        truth, *known = (item.tensors[name] - base[name] for item in (target, own, *results))
        stacks.append(np.array([truth, *steps, *known]))
        projections.append(
            stacks[-1] @ target.arrays[get_kronecker_keys(layer.name).input_basis].astype("f4").T
        )
    rows = [row for stack in stacks for row in stack.swapaxes(0, 1)]
    bands = [band for stack in stacks for band in split_spectrum(stack)]
    return list(map(compute_explained_share, (stacks, rows, bands, projections)))


def measure_class_ranking(spec, target, results):
    """Return the area under the ROC curve for the classes of ``target``, ranked by their rows' change."""
    name = spec.layers_by_name[spec.classifier].weight
    before, after = (results[index].refitted_classifier[name] for index in (0, -1))
    distances = np.linalg.norm(after - before @ np.linalg.lstsq(before, after)[0], axis=1)
    is_stocked = np.isin(range(len(distances)), target.arrays[CLASS_STATISTIC_KEYS.classes])
    return np.greater.outer(distances[is_stocked], distances[~is_stocked]).mean()


def sample_merge(spec, base, inputs):
    names = [
        layer.weight for layer in spec.layers if layer.kind == "linear" and layer.name != spec.classifier
    ]
    weights = weigh_sample_counts([item.sample_count for item in inputs])
    changes = (np.concatenate([(item.tensors[n] - base[n]).ravel()[::7] for n in names]) for item in inputs)
    return SampledMerge(dict(enumerate(map(SampledInput, weights, changes))))


def main(round_directory, input_count, *designs):
    directory = Path(round_directory)
    federation = execute_run(create_tuned_run(directory.parent.name, "fedmerge"))
    spec, base = federation.strategy.spec, read_model(directory / "base")
    layers = [layer for layer in spec.layers if layer.kind == "linear" and layer.name != spec.classifier]
    updates, reseeded = ([*map(Update.load, sorted(directory.glob(p)))] for p in ("update-*", "reseeded-*"))

    def merge_inputs(inputs, **options):
        return merge_updates(spec, inputs, base_model=base, thread_count=1, **options)

    rows, names = {}, [layer.weight for layer in layers]
    for trial in range(TRIAL_COUNT):
        order = np.random.default_rng(trial).permutation(len(updates))[: int(input_count)]
        *present, absent = inputs = [updates[index] for index in order]
        first = merge_inputs(inputs)
        for design in designs or DESIGNS:
            repeated = [reseeded[index] for index in order[:-1]] if "new-seed" in design else present
            variance = choose_noise_variance(
                [sample_merge(spec, base, inputs), sample_merge(spec, base, repeated)]
            )
            if design == "merge-of-three":
                results = [merge_inputs([*present[:2], absent])]
            elif design == "mean-of-three":
                sampled = [*present[:2], absent]
                weights = weigh_sample_counts([item.sample_count for item in sampled])
                mean = {name: np.average([u.tensors[name] for u in sampled], 0, weights) for name in base}
                results = [replace(first, tensors=mean, mean_step=None)]
            elif design in ("none", "new-seed"):
                results = [first, merge_inputs(repeated)]
            elif design.startswith("class-noise"):
                estimate = partial(estimate_noisy_classes, float(design.rpartition("-")[2]))
                with patch("fedmerge.merge.classifier.layer.estimate_classes", estimate):
                    results = [first, merge_inputs(present, noise_variance=variance)]
            elif design.startswith("product"):
                results = [first, merge_inputs(repeated, noise_variance=variance)]
            else:
                results = [first, merge_inputs(perturb_updates(present, base, names, design, variance))]
            accuracy = federation.compute_accuracy(federation.strategy.convert_to_state(results[-1].tensors))
            shares = measure_recovery(layers, base, absent, present[0], results)
            rows.setdefault(design, []).append(
                [*shares, measure_class_ranking(spec, absent, results), accuracy]
            )
    print(f"{directory}, {input_count} inputs")
    print("| Design | Tensor | Row | Band | Input | Classes | Accuracy |")
    for design, values in rows.items():
        print(f"| {design} | {' | '.join(f'{value:.3f}' for value in np.mean(values, axis=0))} |", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
