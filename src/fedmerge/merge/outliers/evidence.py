"""What the outlier stage knows about the inputs of a round."""

from dataclasses import dataclass

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.folding import divide_or_default
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.outliers.relation import BaseRelation

MAX_MAGNITUDE = 1e15
"""Larger values can overflow the float32 products of the merge."""


@dataclass(frozen=True)
class Measurements:
    """The last axis of each array has one entry per input. NaN stands for a value that an input lacks."""

    magnitudes: Array
    """(M, K): the scale of each layer's parameters and activations, and of each buffer."""
    base_magnitudes: Array
    """(M, K): the same for the input's base, or 0."""
    magnitude_floors: Array
    """(M,): the lower bound of a typical magnitude for a discount. A buffer's is infinite."""
    is_activation: Array
    """(M,): whether a magnitude is that of activations, which cannot be measured in a base."""
    statistics: Array
    """(S, K, 3): the size of a BatchNorm's running means and variances, and of the move that a feature map
    predicts. The columns are that size, the same for the input's base or 0, and a size that does no harm."""
    has_changed_statistics: Array
    """Whether an input changed any running statistic."""
    norms: Array
    """‖w‖ over all parameters."""
    base_norms: Array
    hidden_norms: Array
    """‖w‖ over the hidden layers."""
    parameter_count: float
    standard_norm: float
    """The norm of the hidden matrices at a default initialisation; 0 if only the classifier has a matrix."""
    squared_distances: Array
    """(L, K): ‖w - base‖² of each hidden layer, as the merge will apply it."""
    squared_base_norms: Array
    """(L, K): ‖base‖² of the same layers."""
    relation: BaseRelation
    """That of the hidden layers with weight matrices."""
    label_excesses: Array
    """The result of ``find_mislabelled_inputs``, or 0."""
    has_matching_classes: Array
    is_unfamiliar: Array
    """The fields of ``Resemblance``, for an input with a label excess."""
    has_scaled_means: Array
    has_single_class: Array
    base_accuracies: Array
    """A lower bound of the base's accuracy on each input's classes."""
    input_scale_ratios: Array
    """The result of ``compute_scale_ratios``."""
    input_shrink_ratios: Array
    """The result of ``compute_shrink_ratios``, which needs no report of the member."""
    ages: Array
    sample_counts: Array
    step_counts: Array
    learning_rates: Array
    accuracy_gains: Array

    @property
    def changes(self) -> Array:
        return np.asarray(np.sqrt(sum_rows(self.squared_distances)))

    @property
    def has_trained_backbone(self) -> Array:
        """An input without a base has no distance, and shares no hidden layer with the round's base."""
        lacks_base = (self.base_norms == 0) & (self.ages > 0)
        return np.asarray(self.squared_distances.any(axis=0) | lacks_base)

    @property
    def parallel_norms(self) -> Array:
        return np.asarray(self.relation.scales * self.relation.base_norms)

    @property
    def relative_changes(self) -> Array:
        """The orthogonal norm over the base's norm. Training outgrows a small base by any factor."""
        return divide_or_default(
            self.relation.orthogonal_norms, np.maximum(self.relation.base_norms, self.standard_norm), 0.0
        )
