"""Maps the inputs' class statistics to the merged features, by the regressions on the reference inputs."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.residual_codes import decode_residuals
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS
from fedmerge.merge.averaging.class_statistics import read_class_statistics
from fedmerge.merge.averaging.factors import Factor
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.damping import whiten_covariance
from fedmerge.merge.classifier.gaussians import Whitening
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import InputStatistics, average_means, compute_covariance
from fedmerge.merge.classifier.prediction import FeatureMove
from fedmerge.merge.classifier.subset import SharedValues
from fedmerge.merge.classifier.whitened_means import WhitenedMeans
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.reference.regression import Regression
from fedmerge.merge.reference.tasks import LATE_SUFFIX, REGRESSIONS_PREFIX, decode_regressions
from fedmerge.merge.shares import normalize_weights

_ROOT_DAMPING = 0.001

MeasuredInput = tuple[InputStatistics, Regression]


def read_measured_inputs(inputs: AlignedInputs, members: Sequence[InputStatistics]) -> list[MeasuredInput]:
    """Return the ``members`` that have a regression; none unless three quarters of them do."""
    regressions = decode_regressions(inputs.read_parts(REGRESSIONS_PREFIX))
    digests = (inputs.plan.inputs[member.input_index].digest for member in members)
    pairs = [
        (item, regressions[key]) for item, key in zip(members, digests, strict=True) if key in regressions
    ]
    return pairs if 4 * len(pairs) >= 3 * len(members) else []


def map_own_statistics(inputs: AlignedInputs, layer: LayerSpec, measured: MeasuredInput) -> InputStatistics:
    """Return an input's statistics in the features that its regression predicts.

    The regression's sources are the features of those statistics, and then any residuals of a feature map.
    """
    member, (matrix, offset, residual_covariance) = measured
    matrix, residuals = matrix[: len(offset)], _map_residuals(inputs, member, matrix[len(offset) :])
    stored = replace(inputs, permutations=[{}] * len(inputs.shares))
    statistics = read_class_statistics(stored, layer, member.input_index)
    roots = [
        multiply_matrices(statistics.covariance.basis, matrix),
        np.sqrt(statistics.covariance.diagonal).astype(np.float32)[:, None] * matrix,
    ]
    covariance = multiply_by_transpose(np.concatenate(roots)) + residual_covariance
    factor = Factor(Whitening.from_covariance(covariance, _ROOT_DAMPING).root, np.zeros(len(offset)))

    def read_means(selection: slice | Array) -> Array:
        shifts = residuals.statistics.read_means(selection)
        return np.asarray(multiply_matrices(statistics.read_means(selection), matrix) + offset + shifts)

    return member._replace(statistics=statistics._replace(read_means=read_means, covariance=factor))


def measure_move(
    inputs: AlignedInputs,
    measured: Sequence[MeasuredInput],
    base: WhitenedMeans,
    shared: SharedValues,
    parameters: ClassifierParameters,
) -> FeatureMove:
    """Return the mean of the inputs' regressions on the base's features.

    A class also moves by the regressions on its holders' residuals and, in a small catalog, toward theirs.
    """
    size, shares = len(base.center), normalize_weights([member.share for member, _ in measured])
    residuals = [_map_residuals(inputs, member, regression.matrix[size:]) for member, regression in measured]
    shape = base.groups[0].means.shape
    shifts = average_means(residuals, shape)

    def fit_move() -> tuple[Array, ...]:
        matrix, covariance = np.zeros((2, size, size), np.float32)
        offset = np.zeros(size, np.float32)
        for share, (_, regression) in zip(shares, measured, strict=True):
            matrix += share * regression.matrix[:size]
            offset += share * regression.offset
            covariance += share * regression.covariance
        covariance += compute_covariance(residuals, shifts.means, 1, parameters)
        root = multiply_matrices(base.whitening.root, matrix)
        center = multiply_matrices(base.center[None], matrix)[0] + offset
        covariance = multiply_by_transpose(root, covariance)
        return root, center, *whiten_covariance(covariance, parameters)

    root, center, *roots = shared.get_arrays(fit_move)
    if inputs.plan.spec.class_count <= parameters.small_sample_size:
        holders = [_compare_regression(item, base, root, center) for item in measured]
        shifts.means[:] += (
            np.float32(parameters.holder_regression_weight) * average_means(holders, shape).means
        )
    return FeatureMove(root, center, Whitening(*roots), shifts, is_measured=True)


def _compare_regression(
    measured: MeasuredInput, base: WhitenedMeans, root: Array, center: Array
) -> InputStatistics:
    """Return, as class statistics, an input's own regression of its classes minus the mean regression.

    Its feature map was fitted on those classes. With many classes, this difference mostly encodes the
    member's cameras, and is harmful.
    """
    member, (matrix, offset, _) = measured
    matrix = matrix[: len(center)]
    root_change = multiply_matrices(base.whitening.root, matrix) - root
    center_change = multiply_matrices(base.center[None], matrix)[0] + offset - center
    changes = multiply_matrices(base.groups[0].means[member.statistics.classes], root_change) + center_change
    return member._replace(statistics=member.statistics._replace(read_means=changes.__getitem__))


def _map_residuals(inputs: AlignedInputs, member: InputStatistics, matrix: Array) -> InputStatistics:
    """Return the residuals of a member's feature map times ``matrix``, as its class statistics.

    ``matrix`` (S, D) has no rows if the member's regression does not use the residuals.
    """
    index, size, keys = member.input_index, matrix.shape[1], FEATURE_MAP_KEYS

    def read_means(selection: slice | Array) -> Array:
        rows = member.statistics.stored_rows[selection]
        if not matrix.size:
            return np.zeros((rows.size, size), np.float32)
        # The view applies the step to the residuals, but the regression has measured its effect already.
        scales = (
            inputs.context.read_tensor(index, keys.residual_scales, rows).astype(np.float32) / inputs.step
        )
        codes = inputs.context.read_tensor(index, keys.residual_codes, rows)
        return multiply_matrices(decode_residuals(codes, scales, size), matrix)

    covariance = Factor(np.zeros((0, size), np.float32), np.zeros(size))
    return member._replace(
        statistics=member.statistics._replace(read_means=read_means, covariance=covariance)
    )


def map_late_statistics(
    inputs: AlignedInputs, layer: LayerSpec, members: Sequence[InputStatistics]
) -> list[InputStatistics]:
    """Return ``members``, in which those that are late and measured describe the features of the base."""
    if not any(member.age for member in members) or not read_measured_inputs(inputs, members):
        return list(members)
    regressions = decode_regressions(inputs.read_parts(REGRESSIONS_PREFIX))
    keys = (inputs.plan.inputs[member.input_index].digest + LATE_SUFFIX for member in members)
    return [
        map_own_statistics(inputs, layer, (member, regressions[key]))._replace(age=0, has_feature_map=True)
        if key in regressions
        else member
        for member, key in zip(members, keys, strict=True)
    ]
