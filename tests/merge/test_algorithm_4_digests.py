"""Pins algorithm 4. Running this module rewrites the summaries, which must not change after its release.

tests/stored_data/test_stored_merges.py pins it on trained networks, with heads and reference inputs.
"""

import json
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import pytest

from fedmerge import ModelSpec, Update, create_mlp_spec
from fedmerge.formats.tensor_file import compute_model_digest
from fedmerge.formats.update import encode_row_names
from fedmerge.formats.update_schema import CLASS_NAMES_KEY
from tests.merge.released import cases, test_algorithm_3_digests
from tests.support.cpu_targets import run_on_other_target

GOLDEN_PATH = Path(__file__).with_name("algorithm_4_digests.json")
_RANDOM_CASE_COUNT = 40
_QUANTIZED_SPEC = create_mlp_spec((130, 160, 128, 12))  # The rows of 130 end in a partial block of scales.


def create_catalog_spec(feature_count, class_count, is_cosine=False):
    spec = create_mlp_spec((6, feature_count, class_count))
    if is_cosine:
        head = {"weight": "layers.1.weight", "normalizes_rows": True}
        spec = ModelSpec.model_validate(cases.remove_biases(spec).model_dump() | {"head": head})
    return cases.name_classes(spec)


def replace_carried_inputs(case):
    return replace(case, inputs=tuple(replace(item, is_carried=False) for item in case.inputs))


CASES = {
    name: case for name, case in test_algorithm_3_digests.CASES.items() if not name.startswith("repeated-")
}
CASES |= {
    name: replace_carried_inputs(cases.NAMED_CASES[name])
    for name in [
        "1-inputs",
        "2-inputs",
        "catalog-growth",
        "catalog-growth-diagonal",
        "exploded-buffer",
        "float16",
        "frozen-norm",
        "frozen-weights",
        "independent-diagonal",
        "large-activations",
        "large-layers",
        "many-classes",
        "many-features",
        "rejected-distance",
        "rejected-norm",
        "rejected-random",
        "untrusted",
    ]
}
CASES |= {
    f"random-{seed}": replace_carried_inputs(cases.draw_case(seed)) for seed in range(_RANDOM_CASE_COUNT)
}
CASES |= {
    "quantized": cases.Case(_QUANTIZED_SPEC, cases.create_inputs(4)),
    "quantized-diagonal": cases.Case(_QUANTIZED_SPEC, cases.create_inputs(4), "diagonal"),
    "quantized-late": cases.Case(_QUANTIZED_SPEC, cases.create_inputs(3, cases.Input(age=1))),
    "quantized-and-permuted": cases.Case(
        _QUANTIZED_SPEC, cases.create_inputs(3, cases.Input(is_permuted=True))
    ),
    "quantized-frozen": cases.Case(_QUANTIZED_SPEC, cases.create_inputs(3), frozen_prefixes=("layers.0",)),
}
CASES |= {
    "catalog-permuted": cases.Case(
        cases.name_classes(cases.NETWORK_SPEC), cases.create_inputs(3, cases.Input(is_permuted=True))
    ),
    "many-absent-classes": cases.Case(
        create_mlp_spec((10, 16, 60)), cases.create_inputs(3, class_fraction=0.04)
    ),
    "quantized-catalog": cases.Case(create_catalog_spec(64, 400), cases.create_inputs(3, cases.Input(age=1))),
    "cosine": cases.Case(
        create_catalog_spec(32, 12, is_cosine=True), cases.create_inputs(3, class_fraction=0.3)
    ),
    "sparse-rows": cases.Case(create_catalog_spec(16, 200), cases.create_inputs(4)),
    "sharded": cases.Case(create_catalog_spec(8, 40_000), cases.create_inputs(3, class_fraction=0.3)),
    "sharded-cosine": cases.Case(
        create_catalog_spec(8, 33_000, is_cosine=True), cases.create_inputs(3, cases.Input(age=1))
    ),
}
CASES["sharded-sparse-rows"] = replace(CASES["sharded"], inputs=cases.create_inputs(3))
for _name in ("cosine", "sharded"):
    _spec = CASES[_name].spec
    CASES[f"{_name}-retired"] = replace(
        CASES[_name], spec=_spec.replace_retired_classes(_spec.class_names[3:6])
    )


def create_sparse_update(spec, base, *arguments):
    """The update holds a quarter of the catalog's rows, in a random range."""
    start = int(arguments[3].random() * spec.class_count * 3 // 4)
    rows = slice(start, start + spec.class_count // 4)
    own_spec = spec.resize_classifier(rows.stop - rows.start, spec.class_names[rows])
    own_base = cases.select_classes(spec, base, rows)
    return test_algorithm_3_digests.create_update_with_feature_map(own_spec, own_base, *arguments)


def create_quantized_update(spec, base, *arguments):
    """A classifier's rows are in the order of the catalog, as those of a change must be."""
    unnamed_spec = spec.model_copy(update={"class_names": None})
    update = test_algorithm_3_digests.create_update_with_feature_map(unnamed_spec, base, *arguments)
    names = {CLASS_NAMES_KEY: encode_row_names(spec.class_names)} if spec.class_names else {}
    update = Update(update.arrays | names, update.sample_count, update.base_version)
    quantized = update.encode_changes(spec, base, compute_model_digest(base))
    assert bool(quantized.quantized_names) != arguments[1].is_permuted
    return quantized


def merge_case(name, algorithm_version, thread_count):
    factories = {
        "dominant-factors": test_algorithm_3_digests.create_update_with_dominant_factors,
        "common-permutation": test_algorithm_3_digests.create_reordered_update,
        "sparse-rows": create_sparse_update,
        "sharded-sparse-rows": create_sparse_update,
    }
    create = factories.get(name, test_algorithm_3_digests.create_update_with_feature_map)
    with patch.object(cases, "create_update", create_quantized_update if "quantized" in name else create):
        return cases.merge_case(CASES[name], algorithm_version, thread_count)[0]


def summarize_case(name, thread_count=1):
    result = merge_case(name, 4, thread_count)
    side_digests = {kind: file.digest[:12] for kind, file in result.side_outputs.items()}
    return f"{result.model_digest[:12]} {side_digests} {result.objective!r} {result.unaligned_objective!r}"


@pytest.mark.parametrize("name", CASES)
def test_case_matches_the_committed_summary(name):
    assert summarize_case(name, thread_count=2) == json.loads(GOLDEN_PATH.read_text())[name]


def test_summaries_include_a_model_change():
    assert "model_change" in json.loads(GOLDEN_PATH.read_text())["quantized"]


def test_other_cpu_target_matches_the_committed_summaries():
    run_on_other_target(
        test_case_matches_the_committed_summary, ("catalog", "late-permuted", "independent", "quantized-late")
    )


if __name__ == "__main__":
    GOLDEN_PATH.write_text(json.dumps({name: summarize_case(name) for name in CASES}, indent=0) + "\n")
