import numpy as np
import pytest

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.merge.released.algorithms_1_2.algorithm_1 import SAMPLE_COUNT_CAP
from tests.merge.averaging.support import (
    SHARES,
    create_batch_norm_spec,
    create_linear_spec,
    create_members,
    create_tensor_spec,
    merge_members,
    stack_arrays,
)


def compute_reference(members, names, shares, damping=0.01):
    """Return the merged layer as one flat vector, and its objective as a function of such a vector."""
    weights, fisher = (
        np.hstack([stack_arrays(members, f"{prefix}/{name}").reshape(len(members), -1) for name in names])
        for prefix in ("weight", "fisher")
    )
    curvature = shares[:, None] * (fisher / fisher.mean(axis=1, keepdims=True) + damping)
    mean = (curvature * weights).sum(axis=0) / curvature.sum(axis=0)
    return mean, lambda merged: (curvature * np.square(merged - weights)).sum()


def flatten_tensors(result, names):
    return np.hstack([result.tensors[name].ravel().astype(np.float64) for name in names])


@pytest.mark.parametrize(
    ("dtype", "tolerance"), [("F64", 1e-12), ("F32", 1e-7), ("F16", 1e-3), ("BF16", 1e-2)]
)
@pytest.mark.parametrize(("shape", "member_count"), [((5, 7), 1), ((5, 7), 37), ((300, 1000), 3)])
def test_layer_is_the_weighted_mean_and_objective_is_taken_after_rounding(
    dtype, tolerance, shape, member_count
):
    spec = create_linear_spec(shape, dtype=dtype)
    members = create_members(spec, "diagonal", member_count=member_count)
    for member in members[::2]:
        member["fisher/weight"] = member["fisher/weight"].astype(NUMPY_DTYPES["BF16"])
    counts = np.arange(100, 100 + member_count)
    result = merge_members(spec, members, counts)
    expected, compute_objective = compute_reference(members, ("weight", "bias"), counts / counts.sum())
    merged = flatten_tensors(result, ("weight", "bias"))
    assert result.tensors["weight"].dtype == NUMPY_DTYPES[dtype]
    np.testing.assert_allclose(merged, expected, atol=tolerance)
    assert result.objective == pytest.approx(compute_objective(merged), rel=1e-12)


def test_objective_does_not_cancel_for_close_members_far_from_zero():
    spec = create_linear_spec(dtype="F64")
    members = create_members(spec, "diagonal")
    for member in members:
        member["weight/weight"] += 1e9
    result = merge_members(spec, members)
    _, compute_objective = compute_reference(members, ("weight", "bias"), SHARES)
    assert result.objective == pytest.approx(
        compute_objective(flatten_tensors(result, ("weight", "bias"))), rel=1e-12
    )


def test_zero_fisher_gives_the_sample_weighted_mean():
    spec = create_linear_spec()
    members = create_members(spec, "diagonal")
    for member in members:
        member["fisher/weight"][:] = member["fisher/bias"][:] = 0
    expected = np.tensordot(SHARES, stack_arrays(members, "weight/weight"), 1)
    np.testing.assert_allclose(merge_members(spec, members).tensors["weight"], expected, atol=1e-7)


def test_false_sample_count_is_capped_at_a_multiple_of_the_median():
    spec = create_linear_spec()
    members = create_members(spec, "diagonal")
    capped = merge_members(spec, members, (SAMPLE_COUNT_CAP * 300, 300, 200))
    assert merge_members(spec, members, (10**12, 300, 200)).model_digest == capped.model_digest


@pytest.mark.parametrize(
    ("dtype", "values", "expected"),
    [
        ("I64", (10, 20, 42), 19),
        ("I64", (1, 1, 0), 1),
        ("I64", (2**63 - 1, 2**63 - 1, 2**63 - 1), 2**63 - 1),
        ("I64", (2**63 - 1, 2**63 - 2, 2**63 - 2), 2**63 - 2),
        ("U8", (255, 255, 254), 255),
        ("BOOL", (True, True, False), True),
        ("BOOL", (False, False, True), False),
        ("F32", (1, 2, 4.5), 2),
    ],
)
@pytest.mark.parametrize("shape", [(), (2, 3)])
def test_buffer_is_the_rounded_mean_in_its_own_dtype_and_shape(dtype, values, expected, shape):
    spec = create_linear_spec(extra_tensors=[create_tensor_spec("buffer", shape, "buffer", dtype)])
    members = create_members(spec, "diagonal")
    for member, value in zip(members, values, strict=True):
        member["weight/buffer"] = np.full(shape, value, NUMPY_DTYPES[dtype])
    merged = merge_members(spec, members).tensors["buffer"]
    np.testing.assert_array_equal(merged, np.full(shape, expected, NUMPY_DTYPES[dtype]), strict=True)


def test_batch_norm_statistics_are_refitted_to_the_merged_weight():
    spec = create_batch_norm_spec()
    members = create_members(spec, "diagonal")
    result = merge_members(spec, members)
    expected, _ = compute_reference(members, ("weight", "bias"), SHARES, damping=1)
    np.testing.assert_allclose(flatten_tensors(result, ("weight", "bias")), expected, atol=1e-7)

    weights, merged = stack_arrays(members, "weight/weight"), result.tensors["weight"].astype(np.float64)
    sums = weights.sum(axis=(3, 4))
    means = stack_arrays(members, "weight/mean") - stack_arrays(members, "weight/bias")
    gram = np.einsum("k,koi,koj->ij", SHARES, sums, sums)
    ridge = 0.001 * gram.diagonal().mean() * np.eye(4)
    input_mean = np.linalg.solve(gram + ridge, np.einsum("k,koi,ko->i", SHARES, sums, means))
    residuals = means - sums @ input_mean
    residual = SHARES @ residuals
    ratios = np.square(merged).sum(axis=(1, 2, 3)) / np.square(weights).sum(axis=(2, 3, 4))
    variance = SHARES @ (
        ratios * (stack_arrays(members, "weight/variance") + np.square(residuals - residual))
    )
    mean = merged.sum(axis=(2, 3)) @ input_mean + residual + result.tensors["bias"]
    np.testing.assert_allclose(result.tensors["mean"], mean, atol=1e-6)
    np.testing.assert_allclose(result.tensors["variance"], variance, rtol=1e-6)


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
def test_batch_norm_without_a_source_pools_its_statistics(importance):
    spec = create_batch_norm_spec(source_layer=None)
    members = create_members(spec, importance)
    tensors = merge_members(spec, members).tensors
    means = stack_arrays(members, "weight/mean")
    variance = SHARES @ (stack_arrays(members, "weight/variance") + np.square(means - SHARES @ means))
    np.testing.assert_allclose(tensors["mean"], SHARES @ means, atol=1e-7)
    np.testing.assert_allclose(tensors["variance"], variance, rtol=1e-6)


@pytest.mark.parametrize(("corrected_count", "damping"), [(1, 0.01), (2, 3.0)])
def test_inputs_that_correct_their_drift_are_averaged_with_a_larger_damping(corrected_count, damping):
    spec, names = create_linear_spec(), ("weight", "bias")
    members = create_members(spec, "diagonal")
    base = {name: stack_arrays(members, f"weight/{name}").mean(axis=0).astype(np.float32) for name in names}
    for member in members[:corrected_count]:
        member[DRIFT_CORRECTED_KEY] = np.array(True)
    result = merge_members(spec, members, [100] * 3, base, NEWEST_ALGORITHM_VERSION)
    expected, _ = compute_reference(members, names, np.full(3, 1 / 3), damping)
    np.testing.assert_allclose(flatten_tensors(result, names), expected, atol=1e-6)
