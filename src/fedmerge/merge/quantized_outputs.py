"""Makes a version's large hidden matrices its base plus an 8-bit change, which members then download.

The guard scores the quantised tensors. See journal/design/quantized-changes.md.
"""

from collections.abc import Sequence

from fedmerge.formats.changes import decode_tensor, encode_changes
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import (
    CODES_PREFIX,
    MIN_QUANTIZED_ELEMENT_COUNT,
    SCALES_PREFIX,
    WEIGHT_PREFIX,
    find_quantized_names,
    list_quantizable_names,
)
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TaskContext


def has_model_change(plan: MergePlan) -> bool:
    """With diagonal importance, the mean is the only minimum of J, so the guard would refuse any rounding."""
    names = list_quantizable_names(plan.spec).difference(plan.spec.class_tensor_names)
    return plan.has_base and plan.settings.importance == "kronecker" and bool(names)


def quantize_candidate(plan: MergePlan, context: TaskContext, tensors: Arrays) -> tuple[Arrays, Arrays]:
    """Return ``tensors`` as members decode them, and the codes and scales, which may be empty.

    Later tasks still change the classifier, so it stays exact.
    """
    large = {
        name: array
        for name, array in tensors.items()
        if array.size >= MIN_QUANTIZED_ELEMENT_COUNT and name not in plan.spec.class_tensor_names
    }
    if not (large and has_model_change(plan)):
        return tensors, {}
    base = {name: context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name) for name in large}
    changes = encode_changes(plan.spec, large, base)
    decoded = {name: decode_tensor(changes, name, base[name]) for name in find_quantized_names(changes)}
    return tensors | decoded, changes


def select_model_change(spec: ModelSpec, names: Sequence[str], candidate: Arrays) -> Arrays:
    """Return the codes and scales, and the small tensors of ``names``, which saves a request for each."""
    small_keys = {
        WEIGHT_PREFIX + name
        for name in names
        if spec.tensors_by_name[name].element_count < MIN_QUANTIZED_ELEMENT_COUNT
    }
    return {
        key: array
        for key, array in candidate.items()
        if key in small_keys or key.startswith((CODES_PREFIX, SCALES_PREFIX))
    }
