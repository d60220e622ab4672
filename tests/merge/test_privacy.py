"""What a member can compute about the others from a published model."""

import numpy as np
import pytest

from fedmerge import ModelSpec, Update, merge_updates
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.spec import LayerSpec
from tests.merge.averaging.support import (
    create_batch_norm_spec,
    create_linear_spec,
    create_members,
    create_tensor_spec,
)

IMPORTANCE_KINDS = ("diagonal", "kronecker")


def merge_arrays(spec, members, sample_counts, base_model=None):
    updates = [Update(arrays, count) for arrays, count in zip(members, sample_counts, strict=True)]
    return merge_updates(spec, updates, base_model=base_model, thread_count=1)


def get_model(spec, arrays):
    return {tensor.name: arrays[f"weight/{tensor.name}"] for tensor in spec.tensors}


def merge_buffer_values(dtype, values, sample_counts, base_value=None):
    spec = create_linear_spec(extra_tensors=[create_tensor_spec("buffer", (), "buffer", dtype)])
    base, *members = create_members(spec, "diagonal", member_count=len(values) + 1)
    for arrays, value in zip([base, *members], [base_value or 0, *values], strict=True):
        arrays["weight/buffer"] = np.array(value, NUMPY_DTYPES[dtype])
    base_model = None if base_value is None else get_model(spec, base)
    return merge_arrays(spec, members, sample_counts, base_model).tensors["buffer"].item()


@pytest.mark.parametrize(
    ("dtype", "values", "base_value", "expected"),
    [
        ("I64", [10**15, 31, 967, 40], 7, 7),
        ("I64", [10**15, 31, 31], 7, 7),
        ("I64", [10**15, 31, 967], None, 0),
        ("I64", [10**15, 2**62 + 1, 2**62 + 1, 2**62 + 1], 7, 2**62 + 1),
        ("I32", [31, 31], 7, 31),
        ("BOOL", [False, True, True], False, False),
        ("BOOL", [False, True, True], None, True),
        ("BOOL", [False, True, True, True], False, True),
        ("BOOL", [False, False, True, True], True, True),
        ("F32", [1e15, 0.5, 0.5], 0.5, 0.5),
        ("BF16", [64, 0.5, 0.5], 0.5, 0.5),
        ("F32", [1e15, 1, 2], 0.5, 1.5),
        ("F64", [12, 1, 2], 0.5, 5),
    ],
)
def test_a_buffer_shows_neither_a_share_nor_a_counter(dtype, values, base_value, expected):
    for sample_counts in ([5000, 967, 40, 300], [1, 10**6, 5000, 300]):
        assert merge_buffer_values(dtype, values, sample_counts[: len(values)], base_value) == expected


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
@pytest.mark.parametrize("spec", [create_linear_spec(is_classifier=True), create_batch_norm_spec()])
def test_no_published_value_depends_on_a_count_within_its_size_class(spec, importance):
    base, *members = create_members(spec, importance, member_count=4)
    first, second = (
        merge_arrays(spec, members, sample_counts, get_model(spec, base))
        for sample_counts in ([1024, 967, 255], [4095, 256, 64])
    )
    assert (first.model_digest, first.objective) == (second.model_digest, second.objective)


@pytest.mark.parametrize("name", ["unused", "mean", "weight"])
@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_a_value_planted_in_a_tensor_that_the_others_leave_at_the_base_shows_no_share(name, importance):
    spec = create_batch_norm_spec()
    spec = ModelSpec(
        tensors=(*spec.tensors, create_tensor_spec("unused", (4,))),
        layers=(*spec.layers, LayerSpec(name="unused", kind="other", weight="unused")),
    )
    base, *members = create_members(spec, importance, member_count=5)
    for index, arrays in enumerate(members):
        arrays[f"weight/{name}"] = base[f"weight/{name}"] + np.float32(0.01 * (index == 0))
    first, second = (
        merge_arrays(spec, members, sample_counts, get_model(spec, base)).tensors[name]
        for sample_counts in ([100, 5000, 967, 300], [100, 5000, 3, 3])
    )
    np.testing.assert_allclose(first, second, atol=1e-5)


@pytest.mark.parametrize("declared_count", [1, 300, 10**12])
@pytest.mark.parametrize("importance_scale", [0, 1e-30, 1e30])
@pytest.mark.parametrize("other_counts", [(1000, 1000), (10**6, 10)])
def test_no_declaration_isolates_one_of_two_other_members(declared_count, importance_scale, other_counts):
    spec = create_linear_spec(shape=(20, 30), has_bias=False)
    members = create_members(spec, "diagonal")
    members[0]["fisher/weight"] *= np.float32(importance_scale)
    published = merge_arrays(spec, members, (declared_count, *other_counts)).tensors["weight"]
    weights = np.array([arrays["weight/weight"].ravel() for arrays in members])
    _, *coefficients = np.linalg.lstsq(weights.T, published.ravel())[0]
    assert min(coefficients) > max(coefficients) / 5
