"""Predicts the classes in the merged model's features, which nobody can measure before it is published."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.residual_codes import decode_residuals
from fedmerge.formats.spec import TensorSpec
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS
from fedmerge.merge.averaging.factors import Factor, take_columns
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.calibration import compute_sample_fraction
from fedmerge.merge.classifier.damping import whiten_covariance
from fedmerge.merge.classifier.gaussians import GaussianClasses, Whitening
from fedmerge.merge.classifier.neighbors import Neighborhoods
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import ClassMeans, InputStatistics, average_means, compute_covariance
from fedmerge.merge.classifier.row_operations import map_class_blocks
from fedmerge.merge.classifier.subset import SharedValues
from fedmerge.merge.classifier.whitened_means import WhitenedMeans
from fedmerge.merge.kernels.cholesky import divide_by_damped
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, sum_floats, sum_rows
from fedmerge.merge.kernels.transposition import read_contiguous_rows
from fedmerge.merge.parallel import iterate_in_parallel
from fedmerge.merge.permutation import compute_column_index
from fedmerge.merge.shares import MAX_SIZE_WEIGHT, normalize_weights

ERRORS_PREFIX = "reference/errors/"
"""It starts the key of the task that checks a candidate's features; see ``reference/errors.py``."""
_ERROR_WEIGHT = 2.0


class FeatureMove(NamedTuple):
    """A whitened mean z of the base moves to z · ``root`` + a part of its shift, relative to ``center``.

    ``whitening`` is that of the merged features. With ``is_measured``, reference inputs gave the move.
    ``estimate_errors`` returns what the move adds to the squared errors (C,) of the base's classes.
    """

    root: Array
    center: Array
    whitening: Whitening
    shifts: ClassMeans
    is_measured: bool
    estimate_errors: Callable[[GaussianClasses], Array | float] = lambda base: 0.0


def read_prediction_errors(inputs: AlignedInputs) -> Array | None:
    """Return the candidate's features (N, D) on reference inputs less the inputs' mean ones, if measured."""
    return next((part["errors"] for part in inputs.read_parts(ERRORS_PREFIX) if part), None)


def predict_move(
    inputs: AlignedInputs,
    weight: TensorSpec,
    members: Sequence[InputStatistics],
    base: WhitenedMeans,
    errors: Array | None,
    shared: SharedValues,
    parameters: ClassifierParameters,
) -> FeatureMove:
    """Return the mean of the feature maps of ``members``.

    One map for all classes keeps look-alike classes comparable, whoever stocks them. A class also moves by a
    part of what the maps leave unexplained at the members that stock it, and that part widens the covariance.
    ``members`` must have the age 0, because the map of a late input is defined on the features of an older
    base.

    The features of the mean weights are not the mean of the members' features. The float32 ``errors`` (N, D)
    are that difference on reference inputs. Their mean moves the centre, and their second moment widens the
    covariance, so that the discriminant does not rely on their directions.
    """
    shifts, fit_moments = predict_moments(inputs, weight, members, base, parameters)

    def fit_move() -> tuple[Array, ...]:
        root, center, covariance = fit_moments()
        if errors is not None:
            center += (sum_rows(errors) / len(errors)).astype(np.float32)
            covariance = widen_covariance(covariance, errors)
        return root, center, *whiten_covariance(covariance, parameters)

    root, center, *roots = shared.get_arrays(fit_move)
    move = FeatureMove(root, center, Whitening(*roots), shifts, is_measured=False)

    def estimate_holder_errors(classes: GaussianClasses) -> Array:
        changes = move.whitening.whiten_features(_follow_holders(inputs, weight, members, classes))
        # The move's direction is unreliable, so only its squared norm is used, in the class's bias.
        return dot_rows(changes, changes) / parameters.uncertainty_bias

    has_few_classes = weight.shape[0] <= parameters.small_sample_size
    return move._replace(estimate_errors=estimate_holder_errors) if has_few_classes else move


def predict_moments(
    inputs: AlignedInputs,
    weight: TensorSpec,
    members: Sequence[InputStatistics],
    base: WhitenedMeans,
    parameters: ClassifierParameters,
) -> tuple[ClassMeans, Callable[[], tuple[Array, Array, Array]]]:
    """Return the shifts of ``predict_move``, and a function for its root, centre and covariance."""
    residuals = [_read_residuals(inputs, weight, member, parameters) for member in members]
    shifts = average_means(residuals, base.groups[0].means.shape)

    def fit_moments() -> tuple[Array, Array, Array]:
        matrix, offset = _average_maps(inputs, weight, members)
        root = multiply_matrices(base.whitening.root, matrix)
        covariance = multiply_by_transpose(
            root, add_to=compute_covariance(residuals, shifts.means, 1, parameters)
        )
        deviations = _compute_center_deviations(inputs, weight, members, base.center)
        multiply_by_transpose(deviations, add_to=covariance)
        return root, multiply_matrices(base.center[None], matrix)[0] + offset, covariance

    return shifts, fit_moments


def widen_covariance(covariance: Array, errors: Array) -> Array:
    """Return the float32 ``covariance`` (D, D) plus a multiple of the second moment of ``errors`` (N, D)."""
    return np.asarray(covariance + multiply_by_transpose(errors) * np.float32(_ERROR_WEIGHT / len(errors)))


def move_classes(base: GaussianClasses, move: FeatureMove, neighborhoods: Neighborhoods) -> GaussianClasses:
    """Return ``base`` in the merged features. A class without samples moves with its neighbours.

    ``move.shifts`` is overwritten. The errors scale as the squared norm of the means does.
    """
    counts, means = move.shifts
    fractions = (counts / (counts + 1)).astype(np.float32)[:, None]
    map_class_blocks(lambda rows: means[rows] * fractions[rows], means.shape, means)
    neighborhoods.add_average(means, means)
    base, means = base.select_outputs(), means[: base.subset.output_count]

    def move_block(rows: slice) -> Array:
        moved = multiply_matrices(base.means[rows], move.root, add_to=means[rows])
        return move.whitening.whiten_features(moved)

    map_class_blocks(move_block, means.shape, means)
    contraction = base.subset.shared.get_float(
        lambda: dot_all(means, means) / (dot_all(base.means, base.means) or 1.0)
    )
    errors = contraction * base.errors + move.estimate_errors(base)
    return base._replace(whitening=move.whitening, center=move.center, means=means, errors=errors)


def read_unexplained_variance(inputs: AlignedInputs, members: Sequence[InputStatistics]) -> float:
    """Return the variance that the median feature map of ``members`` leaves unexplained."""
    key = FEATURE_MAP_KEYS.residual_diagonal
    indices = [item.input_index for item in members if key in inputs.plan.inputs[item.input_index].keys]
    sums = [sum_floats(inputs.context.read_tensor(index, key)) for index in indices]
    return float(np.median(sums or [0.0]))


def measure_unexplained_variance(
    inputs: AlignedInputs, members: Sequence[InputStatistics], whitening: Whitening
) -> float:
    """Return the result of ``read_unexplained_variance`` in whitened coordinates."""
    root = whitening.root
    return read_unexplained_variance(inputs, members) * len(root) / dot_all(root, root)


def estimate_absence_error(variance: float, base: GaussianClasses, parameters: ClassifierParameters) -> float:
    """Return the squared error that the backbone's change adds to the mean of a class without samples.

    It follows the unexplained ``variance``. It vanishes with twice as many measured classes as features,
    because those then keep every feature in use.
    """
    measured_count = base.subset.shared.get_float(lambda: base.subset.count_classes(base.measured_classes))
    fraction = min(max(2 - measured_count / len(base.center), 0), 1)
    return parameters.absence_error_weight * fraction * variance


def _compute_center_deviations(
    inputs: AlignedInputs, weight: TensorSpec, members: Sequence[InputStatistics], center: Array
) -> Array:
    """Return the float32 standard deviations (1, D) between the members' maps of the base's ``center``.

    An activation of the mean weights is not the mean of the members' activations. That error has the same
    sign in most units and grows with their deviation, so the predicted centre is uncertain along this vector.
    """

    def map_center(member: InputStatistics) -> Array:
        base_units, slopes, input_basis, output_basis, offset = _read_map(inputs, weight, member)
        low_rank_part = multiply_matrices(multiply_matrices(center[None], input_basis.T), output_basis)
        return np.asarray(slopes * center[base_units] + low_rank_part[0] + offset)

    centers = np.array(list(iterate_in_parallel(map_center, members, center.size**2)), np.float32)
    shares = np.array([normalize_weights([member.share for member in members])], np.float32)
    centers -= multiply_matrices(shares, centers)
    deviations: Array = np.sqrt(multiply_matrices(shares, np.square(centers)))
    return deviations


def _follow_holders(
    inputs: AlignedInputs,
    weight: TensorSpec,
    members: Sequence[InputStatistics],
    base: GaussianClasses,
) -> Array:
    """Return each class's float32 move (C, D) from the mean map toward the maps of its holders.

    The merged backbone follows a member on inputs that only it has. This ridge regression estimates that. Its
    result vanishes with many classes, because no class then has a direction of its own. It is
    reduced on scarce data, where the maps are overfitted.
    """
    means, mean_map = (
        multiply_matrices(base.means, base.whitening.root),
        _average_maps(inputs, weight, members),
    )
    weights, targets = np.zeros(len(means), np.float32), np.zeros_like(means)
    for member in members:
        classes, (matrix, offset) = member.statistics.classes, _average_maps(inputs, weight, [member])
        fractions = (member.share * member.counts / sum_floats(member.counts)).astype(np.float32)
        changes = multiply_matrices(means[classes] + base.center, matrix - mean_map[0]) + (
            offset - mean_map[1]
        )
        weights[classes] += fractions
        targets[classes] += fractions[:, None] * changes
    moment = multiply_by_transpose(np.concatenate([base.whitening.root, np.sqrt(weights)[:, None] * means]))
    projections = divide_by_damped(means, moment, sum_floats(moment.diagonal()) / len(moment))
    projections *= np.square(np.float32(compute_sample_fraction(inputs.plan, means.size)))
    return multiply_matrices(multiply_matrices(projections, means.T), targets)


def _average_maps(
    inputs: AlignedInputs, weight: TensorSpec, members: Sequence[InputStatistics]
) -> tuple[Array, Array]:
    """Return float32 T (D, D) and t (D,), with which the merged features are about base features · T + t."""
    size = weight.shape[1]
    matrix, offset = np.eye(size, dtype=np.float32), np.zeros(size, np.float32)
    factors = np.array(normalize_weights([item.share for item in members]), np.float32)

    def read_scaled_map(index: int) -> tuple[Array, ...]:
        base_units, slopes, input_basis, *others = _read_map(inputs, weight, members[index])
        return base_units, slopes, read_contiguous_rows((factors[index] * input_basis).T), *others

    maps = iterate_in_parallel(read_scaled_map, range(len(members)), matrix.size)
    for factor, (base_units, slopes, scaled_basis, output_basis, own_offset) in zip(
        factors, maps, strict=True
    ):
        multiply_matrices(scaled_basis, output_basis, add_to=matrix)
        matrix[base_units, np.arange(size)] += factor * slopes
        matrix[np.diag_indices(size)] -= factor
        offset += factor * own_offset
    return matrix, offset


def _read_map(
    inputs: AlignedInputs, weight: TensorSpec, member: InputStatistics
) -> tuple[Array, Array, Array, Array, Array]:
    """Return the aligned base units, slopes, input basis, output basis and offset of a member's map."""
    index, keys = member.input_index, FEATURE_MAP_KEYS
    columns = compute_column_index(weight, inputs.permutations[index])
    base_units, slopes, output_basis, offset = (
        take_columns(inputs.context.read_tensor(index, key), columns)
        for key in (keys.base_units, keys.slopes, keys.output_basis, keys.offset)
    )
    input_basis = inputs.context.read_tensor(index, keys.input_basis)
    return base_units, slopes, input_basis.astype(np.float32), output_basis.astype(np.float32), offset


def _read_residuals(
    inputs: AlignedInputs, weight: TensorSpec, member: InputStatistics, parameters: ClassifierParameters
) -> InputStatistics:
    """Return the weighted residuals of a member's map, in the form of its class statistics."""
    index, size, keys = member.input_index, weight.shape[1], FEATURE_MAP_KEYS
    columns = compute_column_index(weight, inputs.permutations[index])
    scales = inputs.context.read_tensor(index, keys.residual_scales).astype(np.float32)
    # The merged backbone does not follow a discounted input, even on classes that only it holds.
    discount = min(MAX_SIZE_WEIGHT * member.share / max(inputs.shares), 1)
    scales *= np.float32(parameters.residual_weight * discount)

    def read_means(selection: slice | Array) -> Array:
        rows = member.statistics.stored_rows[selection]
        codes = inputs.context.read_tensor(index, keys.residual_codes, rows)
        return take_columns(decode_residuals(codes, scales[rows], size), columns)

    variances = take_columns(inputs.context.read_tensor(index, keys.residual_diagonal), columns)
    variances = variances.astype(np.float64) * parameters.residual_variance_weight
    covariance = Factor(np.zeros((0, size), np.float32), variances)
    return member._replace(
        statistics=member.statistics._replace(read_means=read_means, covariance=covariance)
    )
