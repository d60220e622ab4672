"""Converts class statistics to those of earlier SDKs, whose features are 0.8 h_base + 0.2 h_member."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.residual_codes import decode_residuals
from fedmerge.formats.spec import TensorSpec
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.released.averaging.factors import Factor, take_columns
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.classifier.pooling import InputStatistics
from fedmerge.merge.released.permutation import compute_column_index

_BASE_WEIGHT, _MEMBER_WEIGHT = 0.8, 0.2


def mix_statistics(inputs: AlignedInputs, weight: TensorSpec, member: InputStatistics) -> InputStatistics:
    """Apply a part of the member's own feature map. The covariance's diagonal follows only its slopes."""
    if not member.has_feature_map:
        return member
    index, statistics, keys = member.input_index, member.statistics, FEATURE_MAP_KEYS
    columns = compute_column_index(weight, inputs.permutations[index])
    base_units = inputs.context.read_tensor(index, keys.base_units)

    def read_floats(key: str) -> Array:
        return inputs.context.read_tensor(index, key).astype(np.float32)

    slopes = _BASE_WEIGHT + _MEMBER_WEIGHT * read_floats(keys.slopes)

    def map_rows(rows: Array, offsets: Array | float) -> Array:
        projection = multiply_matrices(rows, read_floats(keys.input_basis).T)
        remainder = multiply_matrices(projection, read_floats(keys.output_basis)) + offsets
        return take_columns(slopes * rows.take(base_units, 1) + _MEMBER_WEIGHT * remainder, columns)

    def read_means(selection: slice | Array) -> Array:
        rows = statistics.stored_rows[selection]
        codes = inputs.context.read_tensor(index, keys.residual_codes, rows)
        residuals = decode_residuals(codes, read_floats(keys.residual_scales)[rows], slopes.size)
        return map_rows(statistics.read_means(selection), residuals + read_floats(keys.offset))

    diagonal = np.square(slopes, dtype=np.float64) * statistics.covariance.diagonal[base_units]
    diagonal += _MEMBER_WEIGHT * _MEMBER_WEIGHT * read_floats(keys.residual_diagonal)
    covariance = Factor(map_rows(statistics.covariance.basis, 0.0), diagonal)
    mixed = statistics._replace(read_means=read_means, covariance=covariance)
    return member._replace(statistics=mixed, has_feature_map=False)
