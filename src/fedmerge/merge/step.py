"""Applies only a fraction of the inputs' changes. The base supplies the rest."""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.rebasing import RebasedContext
from fedmerge.merge.catalog import is_class_tensor
from fedmerge.merge.graph import BASE_INDEX, Rows
from fedmerge.merge.permutation import compute_column_index
from fedmerge.merge.shares import MAX_SIZE_WEIGHT


def scale_changes(
    inputs: AlignedInputs, component: Component, weight_factors: Sequence[float]
) -> AlignedInputs:
    """Return ``inputs``, which must be rebased, with ``inputs.step`` times their changes.

    A catalog row is averaged over its holders, so no share bounds a row that only a discounted input holds.
    Its change is therefore also multiplied by the square root of that discount.
    """
    row_factors = [math.sqrt(min(MAX_SIZE_WEIGHT * f / max(weight_factors), 1)) for f in weight_factors]
    if not inputs.plan.has_base or inputs.step == min(row_factors) == 1:
        return inputs
    # Every tensor of a single input counts as frozen, also a trained one.
    kept_names = set(filter(inputs.is_frozen, component.tensor_names if len(row_factors) > 1 else ()))
    context = _ScaledChangeContext(
        inputs.context, inputs.plan, inputs.permutations, inputs.step, row_factors, kept_names
    )
    return replace(inputs, context=context)


@dataclass(frozen=True)
class _ScaledChangeContext(RebasedContext):
    """Reads a weight w as θ + ``step`` (w - θ), and a feature map T as I + ``step`` (T - I)."""

    step: float
    row_factors: Sequence[float]
    kept_names: Collection[str]

    def _get_origin(self, input_index: int, name: str) -> tuple[int, float] | None:
        step = self.step * (self.row_factors[input_index] if is_class_tensor(self.plan, name) else 1)
        return None if step == 1 or name in self.kept_names else (BASE_INDEX, step)

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        array, keys = super().read_tensor(input_index, key, rows), FEATURE_MAP_KEYS
        if self.step == 1 or key not in keys or key in (keys.base_units, keys.residual_codes):
            return array
        array, step = array.astype(np.float32), np.float32(self.step)
        if key not in (keys.input_basis, keys.output_basis):
            return array * (step * step if key == keys.residual_diagonal else step)
        # The slopes may refer to any base unit, so (1 - step) I becomes a part of the product of the bases.
        weight = self.plan.spec.tensors_by_name[self.plan.spec.class_tensor_names[0]]
        identity = np.eye(weight.shape[1], dtype=np.float32)
        if key == keys.input_basis:
            return np.concatenate([array, identity])
        columns = compute_column_index(weight, self.permutations[input_index])
        return np.concatenate(
            [step * array, (1 - step) * (identity if columns is None else identity[columns])]
        )
