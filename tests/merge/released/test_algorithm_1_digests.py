"""These digests pin algorithm version 1, with which stored versions replay. They never change."""

import pytest

from fedmerge.formats.spec import create_mlp_spec
from tests.merge.averaging.support import create_batch_norm_spec, create_members, merge_members
from tests.support.cpu_targets import run_on_other_target

SPECS = {
    "batch_norm": create_batch_norm_spec(),
    "mlp": create_mlp_spec((300, 70, 33, 10)),
    "bfloat16": create_mlp_spec((9, 40, 5), "BF16"),
}
GOLDEN_DIGESTS = {
    "batch_norm-diagonal-shared": ["deeced9b88096925", 140.91542987739535],
    "batch_norm-diagonal-independent": ["deeced9b88096925", 140.91542987739535],
    "batch_norm-kronecker-shared": ["12b1672ea2baf256", 214.2791607489495],
    "batch_norm-kronecker-independent": ["cc1deeee765dd185", 120.2387516348197],
    "mlp-diagonal-shared": ["2f70721f95b5fce8", 7022.143752143524],
    "mlp-diagonal-independent": ["089d93c9f092dcc6", 7022.143752143522],
    "mlp-kronecker-shared": ["d63411b88d86ffd5", 9181.799905546517],
    "mlp-kronecker-independent": ["4397e24b0247e63b", 4319.4202946995665],
    "bfloat16-diagonal-shared": ["0d581c7b41ab1692", 121.07207696826026],
    "bfloat16-diagonal-independent": ["1162c53c564736bf", 121.07207696826028],
    "bfloat16-kronecker-shared": ["d99bb0a39a07db2a", 270.0035692967844],
    "bfloat16-kronecker-independent": ["f55f711e1fde7285", 153.42974800074532],
}


def compute_digests():
    digests = {}
    for spec_name, spec in SPECS.items():
        for importance in ("diagonal", "kronecker"):
            base, *members = create_members(spec, importance, member_count=20)
            base_model = {tensor.name: base[f"weight/{tensor.name}"] for tensor in spec.tensors}
            for start, model in (("shared", base_model), ("independent", None)):
                result = merge_members(spec, members, range(100, 119), model)
                digests[f"{spec_name}-{importance}-{start}"] = [result.model_digest[:16], result.objective]
    return digests


def test_models_and_objectives_match_the_committed_values():
    assert compute_digests() == GOLDEN_DIGESTS


@pytest.mark.parametrize(
    ("importance", "expected"),
    [
        ("diagonal", ["4ac877c3cf90fb76", 601330.6076863278]),
        ("kronecker", ["75ac8fc1e5985365", 1173098.043897319]),
    ],
)
def test_layers_of_several_row_blocks_match_the_values_of_the_first_release(importance, expected):
    spec = create_mlp_spec((700, 2100, 600))
    base, *members = create_members(spec, importance, member_count=5, rank=70)
    base_model = {tensor.name: base[f"weight/{tensor.name}"] for tensor in spec.tensors}
    result = merge_members(spec, members, range(100, 104), base_model)
    assert [result.model_digest[:16], result.objective] == expected


def compare_digests(expected):
    assert compute_digests() == expected


def test_other_cpu_target_matches_the_committed_values():
    run_on_other_target(compare_digests, [GOLDEN_DIGESTS])
