"""Every parameter of algorithm 3 affects a pinned result."""

import hashlib
import json
from dataclasses import asdict, replace

import numpy as np
import pytest

from fedmerge.merge.algorithms import ALGORITHMS
from fedmerge.merge.released.outliers.labels import ClassSample, find_mislabelled_inputs
from fedmerge.merge.released.outliers.weight_factors import Measurements, compute_weight_factors
from tests.merge.released.cases import draw_signed
from tests.merge.released.test_algorithm_3_digests import CASES, GOLDEN_PATH, summarize_case

ALGORITHM = ALGORITHMS[3]
PARAMETERS = {
    (group, name): value
    for group, values in asdict(ALGORITHM.rules).items()
    for name, value in values.items()
}
CASE_NAMES = sorted(CASES, key=lambda name: sum(tensor.element_count for tensor in CASES[name].spec.tensors))
FIRST_CASES = {
    "quantize_products": ["int16-solver"],
    "align_reordered_tensors": ["common-permutation"],
    "replace_distant_references": ["distant-first"],
    "match_all_to_base": ["far-from-base"],
    "min_noise_rank": ["rare-classes"],
    "rare_class_variance": ["rare-classes"],
    "rare_row_variance": ["untrained-majority"],
    "discounted_row_variance": ["discounted-third"],
    "initial_scale": ["no-base-comparison"],
    "large_sample_size": ["33000-classes-1"],
}
"""These only shorten the search for a case that depends on the parameter."""
OUTLIER_DIGEST = "6fad7695f26ee315"


def draw_measurements(generator, count):
    """Return values that are spread around every threshold of the outlier stage."""

    def draw_ratios(max_exponent):
        exponents = (generator.random(count) < 0.3) * (max_exponent * generator.random(count))
        return np.ldexp(1 + generator.random(count), exponents.astype(np.int32))

    changes, ones = draw_ratios(5) * draw_ratios(9)[0] / 100, np.ones(count)
    scales = 1 + changes * draw_signed(generator, count)
    norms = np.sqrt(changes * changes + 2 * scales - 1)
    return Measurements(
        magnitudes=draw_ratios(7)[None],
        base_magnitudes=ones[None],
        magnitude_floors=np.ones(1),
        is_activation=np.ones(1, bool),
        norms=norms,
        base_norms=ones,
        hidden_norms=norms,
        parameter_count=1.0,
        standard_norm=1.0,
        squared_distances=np.square(changes)[None],
        squared_base_norms=ones[None],
        base_scales=scales,
        matrix_base_norms=ones,
        orthogonal_norms=np.sqrt(norms * norms - scales * scales),
        label_excesses=(generator.random(count) < 0.1) * (1 + 2 * generator.random(count)),
        has_matching_classes=np.arange(count) % 2 == 0,
        base_accuracies=0.5 * generator.random(count),
        ages=(generator.random(count) < 0.1).astype(int),
        has_single_class=generator.random(count) < 0.1,
        sample_counts=draw_ratios(4),
        step_counts=draw_ratios(4) * (1 if generator.random() < 0.7 else np.nan),
        learning_rates=draw_ratios(6),
        accuracy_gains=0.5 * draw_signed(generator, count) * (1 if generator.random() < 0.7 else np.nan),
    )


def draw_class_samples(generator):
    means, samples = draw_signed(generator, (24, 8)), {}
    for index in range(12):
        rows = np.flatnonzero(generator.random(24) < 0.6)
        is_wrong = generator.random(rows.size) < generator.random() * (index < 3)
        samples[index] = ClassSample(rows, np.full(rows.size, 16.0), means[rows - is_wrong], 1, rows.size)
    return samples


def compute_outlier_digest(parameters):
    generator, decisions = np.random.default_rng(0), []
    for count in [3, 4, 7] * 200:
        arrays = compute_weight_factors(draw_measurements(generator, count), parameters)
        decisions += [array.tolist() for array in arrays]
    decisions += [[*find_mislabelled_inputs(draw_class_samples(generator), parameters)] for _ in range(20)]
    return hashlib.sha256(json.dumps(decisions).encode()).hexdigest()[:16]


def test_outlier_decisions_match_the_committed_digest():
    assert compute_outlier_digest(ALGORITHM.rules.outlier_parameters) == OUTLIER_DIGEST


@pytest.mark.parametrize(("group", "name"), PARAMETERS)
def test_changed_parameter_changes_a_pinned_result(monkeypatch, group, name):
    value = PARAMETERS[group, name]
    changed_value = {bool: not value, int: 2, float: 1.1 * value}[type(value)]
    rules = replace(
        ALGORITHM.rules, **{group: replace(getattr(ALGORITHM.rules, group), **{name: changed_value})}
    )
    monkeypatch.setitem(ALGORITHMS, 3, replace(ALGORITHM, rules=rules))
    summaries = json.loads(GOLDEN_PATH.read_text())
    changes_decisions = (
        group == "outlier_parameters" and compute_outlier_digest(rules.outlier_parameters) != OUTLIER_DIGEST
    )
    case_names = [*FIRST_CASES.get(name, ()), *CASE_NAMES]
    assert changes_decisions or any(summarize_case(case) != summaries[case] for case in case_names)
