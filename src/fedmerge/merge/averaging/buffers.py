"""Rules for buffers that keep the shares and the members' counters out of the published model."""

from collections import Counter

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.entries import FLOAT_DTYPES
from fedmerge.formats.spec import SpectralNorm, TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.diagonal import average_finite_values
from fedmerge.merge.averaging.inputs import AlignedInputs, round_to_tensor
from fedmerge.merge.graph import BASE_INDEX, Arrays
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector

MIN_VOTE_COUNT = 3
MAX_POWER_ITERATION_COUNT = 200
_POWER_ITERATION_TOLERANCE = 1e-7


def is_discrete(tensor: TensorSpec) -> bool:
    return tensor.dtype not in FLOAT_DTYPES


def vote_on_buffer(inputs: AlignedInputs, name: str) -> Array:
    """Return, per element, a majority's finite value; else the mean of floats, or the base's value.

    A counter such as ``num_batches_tracked`` is proportional to a sample count, and its mean or median would
    publish that. So an integer needs ``MIN_VOTE_COUNT`` votes, or those of all inputs. Without a base, an
    integer or boolean with no majority is 0.
    """
    if inputs.is_frozen(name):
        return np.array(inputs.read_aligned(0, name))
    values = np.array([inputs.read_aligned(index, name) for index in inputs.indices])
    values.sort(axis=0)
    candidate = values[len(values) // 2]
    vote_count = len(values) // 2 + 1
    if np.issubdtype(values.dtype, np.integer):
        vote_count = max(vote_count, min(MIN_VOTE_COUNT, len(values)))
    if not is_discrete(inputs.get_tensor_spec(name)):
        default = average_finite_values(inputs, name)
    elif inputs.plan.has_base:
        default = inputs.context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name)
    else:
        default = np.zeros_like(candidate)
    has_majority = (values == candidate).sum(axis=0) >= vote_count
    merged = np.where(has_majority & np.isfinite(candidate), candidate, default)
    # The sort orders 0.0 and -0.0 differently on each CPU type.
    return np.where(merged == 0, np.zeros_like(merged), merged)


def has_dissenting_minority(inputs: AlignedInputs, name: str) -> bool:
    """Return whether more than half of the inputs, but not all, hold the same aligned tensor.

    That tensor is then the base's, which every member knows, so a mean would show the others' total share.
    """
    arrays = [inputs.read_prefix(index, name) for index in inputs.indices]
    dtype = np.result_type(*{array.dtype for array in arrays})  # A rebased input can have a wider one.
    prefixes = [array.astype(dtype, copy=False).tobytes() for array in arrays]
    prefix, count = Counter(prefixes).most_common(1)[0]
    if 2 * count <= len(prefixes):
        return False
    candidates = [index for index, own in enumerate(prefixes) if own == prefix]
    # With one dissenter, one of any two candidates is the majority's tensor.
    count = max(
        sum(inputs.has_equal_tensor(index, other, name) for other in candidates) for index in candidates[:2]
    )
    return len(prefixes) / 2 < count < len(prefixes)


def compute_singular_vectors(inputs: AlignedInputs, norm: SpectralNorm, weight: Array) -> Arrays:
    """Return the leading singular vectors of the merged ``weight``, by power iteration from its largest row.

    The sign of a singular vector is arbitrary, so the inputs' vectors cancel in a mean.
    """
    names = (norm.left_vector, norm.right_vector)
    if all(inputs.is_frozen(name) for name in (*names, norm.weight)):
        return {}
    matrix = np.moveaxis(weight, norm.axis, 0).reshape(weight.shape[norm.axis], -1).astype(np.float64, "C")
    transposed = matrix.T.copy()
    right, singular_value = _normalize_vector(matrix[dot_rows(matrix, matrix).argmax()])[0], 0.0
    for _ in range(MAX_POWER_ITERATION_COUNT):
        previous_value = singular_value
        left = _normalize_vector(multiply_vector(matrix, right))[0]
        right, singular_value = _normalize_vector(multiply_vector(transposed, left))
        if singular_value - previous_value <= _POWER_ITERATION_TOLERANCE * singular_value:
            break
    return {
        name: round_to_tensor(vector, inputs.get_tensor_spec(name))
        for name, vector in zip(names, (left, right), strict=True)
    }


def _normalize_vector(vector: Array) -> tuple[Array, float]:
    length = float(np.sqrt(dot_all(vector, vector)))
    return vector / (length or 1.0), length
