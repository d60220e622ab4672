"""Pins algorithm 3. Running this module rewrites the summaries, which must not change after its release."""

import json
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.update_schema import (
    CLASS_STATISTIC_KEYS,
    FEATURE_MAP_KEYS,
    LOGIT_SCALES,
    OVERCONFIDENCE_KEY,
    SCALES_LOGITS_KEY,
    list_class_statistics,
)
from tests.merge.released import cases
from tests.merge.released.cases import create_update
from tests.support.cpu_targets import run_on_other_target

GOLDEN_PATH = Path(__file__).with_name("algorithm_3_digests.json")
CASES = {
    name: cases.NAMED_CASES[name]
    for name in [
        "3-inputs",
        "19-inputs",
        "all-permuted",
        "bfloat16",
        "catalog",
        "catalog-diagonal",
        "catalog-without-base",
        "dense-statistics",
        "discounted",
        "equal-frozen-units",
        "frozen-backbone",
        "frozen-classifier",
        "independent",
        "late",
        "late-permuted",
        "no-biases",
        "no-statistics",
        "permuted",
        "rejected-labels",
        "row-blocks",
        "untrained-majority",
        "33000-classes-1",
    ]
}
CASES["int16-solver"] = cases.Case(create_mlp_spec((256, 256, 4)), cases.create_inputs(86))
CASES["no-base-comparison"] = cases.NAMED_CASES["gain-None"]
CASES["distant-first"] = cases.Case(
    cases.MLP_SPEC, cases.create_inputs(3, cases.Input(sample_count=20_000, step=3), is_permuted=True)
)
CASES["discounted-third"] = cases.Case(cases.MLP_SPEC, cases.create_inputs(2, cases.Input(step=3)))
CASES["discounted-third-buffers"] = cases.Case(
    cases.NETWORK_SPEC, cases.create_inputs(2, cases.Input(step=3))
)
CASES["realigned"] = cases.Case(
    cases.MLP_SPEC,
    cases.create_inputs(3, cases.Input(step=1.2, gain=None, is_permuted=True), step=1.2, gain=None),
    seed=1,
)
CASES["realigned-without-base"] = replace(CASES["realigned"], has_base=False)
CASES["far-from-base"] = cases.Case(cases.MLP_SPEC, cases.create_inputs(4, step=1.5, gain=None))
CASES["dominant-factors"] = cases.Case(create_mlp_spec((32, 32, 32, 4)), cases.create_inputs(3))
CASES["common-permutation"] = cases.Case(
    create_mlp_spec((40, 36, 4)), cases.create_inputs(3), importance="diagonal"
)
CASES["rare-classes"] = replace(CASES["catalog-diagonal"], inputs=(cases.Input(class_fraction=0.3),) * 4)
CASES["repeated-small-gain"] = cases.Case(cases.MLP_SPEC, cases.create_inputs(3, gain=0.1))
CASES |= {f"repeated-{name}": CASES[name] for name in ("catalog-diagonal", "late-permuted", "row-blocks")}


def create_update_with_feature_map(spec, base, base_version, item, importance, generator, frozen_prefixes):
    update = create_update(spec, base, base_version, item, importance, generator, frozen_prefixes)
    if CLASS_STATISTIC_KEYS.classes not in update.arrays:
        return update
    arrays, keys = {}, FEATURE_MAP_KEYS
    expected = list_class_statistics(spec, len(update.arrays[CLASS_STATISTIC_KEYS.classes]), 3)
    for key in keys:
        scale = {keys.residual_codes: 256, keys.slopes: 2}.get(key, 0.1)
        values = scale * generator.random(expected[key].shape)
        arrays[key] = values.astype(NUMPY_DTYPES[expected[key].dtypes[0]])
    arrays[keys.base_units] = np.arange(len(arrays[keys.slopes]), dtype=np.int32)
    if item.gain is not None:
        overconfidences = np.sort(cases.draw_signed(generator, len(LOGIT_SCALES)))
        arrays[OVERCONFIDENCE_KEY] = overconfidences.astype(np.float32)
    if spec.class_names:
        arrays[SCALES_LOGITS_KEY] = np.array(True)
    return Update(update.arrays | arrays, update.sample_count, base_version)


def create_update_with_dominant_factors(spec, base, *arguments):
    """All factors and weight changes are close to one direction, so the solution is shrunk."""
    update = create_update_with_feature_map(spec, base, *arguments)
    arrays = dict(update.arrays)
    for key in filter(lambda key: key.startswith("kronecker/"), arrays):
        arrays[key] = (arrays[key] / 8 + key.endswith("basis")).astype(arrays[key].dtype)
    for layer in spec.layers:
        key = f"weight/{layer.weight}"
        arrays[key] = base[layer.weight] + (arrays[key] - base[layer.weight])[0, 0]
    return Update(arrays, update.sample_count, update.base_version)


def create_reordered_update(spec, base, *arguments):
    """The hidden bias is frozen, and every input reverses the hidden units."""
    update, bias = create_update(spec, base, *arguments), spec.layers[0].bias
    arrays, size = update.arrays | {f"weight/{bias}": base[bias]}, len(base[bias])
    arrays |= {key: np.flip(a, a.shape.index(size)).copy() for key, a in arrays.items() if size in a.shape}
    return Update(arrays, update.sample_count, update.base_version)


def summarize_case(name, thread_count=1):
    merge = partial(merge_updates, noise_variance=2.0 * name.startswith("repeated-"))
    factories = {
        "dominant-factors": create_update_with_dominant_factors,
        "common-permutation": create_reordered_update,
    }
    create = factories.get(name, create_update_with_feature_map)
    with patch.multiple(cases, create_update=create, merge_updates=merge):
        result, _ = cases.merge_case(CASES[name], 3, thread_count)
    side_digests = [item and item.digest[:12] for item in (result.mean_step, result.refitted_classifier)]
    return f"{result.model_digest[:12]} {side_digests} {result.objective!r} {result.unaligned_objective!r}"


@pytest.mark.parametrize("name", CASES)
def test_case_matches_the_committed_summary(name):
    assert summarize_case(name, thread_count=2) == json.loads(GOLDEN_PATH.read_text())[name]


def test_other_cpu_target_matches_the_committed_summaries():
    run_on_other_target(
        test_case_matches_the_committed_summary,
        ("catalog", "late-permuted", "no-biases", "independent", "repeated-late-permuted"),
    )


if __name__ == "__main__":
    GOLDEN_PATH.write_text(json.dumps({name: summarize_case(name) for name in CASES}, indent=0) + "\n")
