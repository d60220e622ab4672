"""Synthetic features on the default reference inputs, which select the passes that the nodes run.

No member runs a model. The merge's decision scores how well these features predict the update's own class
means, so the part of its feature map that they follow sets the score. See docs/internals/reference-inputs.md.
"""

from collections.abc import Mapping
from typing import Literal

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.reference import get_features_key
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS, describe_reference_features
from fedmerge.importance.feature_map import FeatureMap

ReferenceDecision = Literal["reliable", "unreliable", "negative"]
"""A score of at least 0.5, one between 0.05 and 0.5, or a lower one."""

_MAP_FRACTIONS: dict[ReferenceDecision, float] = {"reliable": 1.0, "unreliable": 0.2, "negative": -1.0}


def create_reference_arrays(
    spec: ModelSpec, arrays: Mapping[str, Array], decision: ReferenceDecision, seed: int, round_number: int
) -> dict[str, Array]:
    """Return what to add to an update with ``arrays``. All members of a round share the base's features."""
    shape = (describe_reference_features(spec).shape[0], spec.feature_count)
    base_features = 0.5 + np.random.default_rng([seed, round_number, 2]).standard_normal(shape, np.float32)
    base_units, *parameters = (arrays[key] for key in FEATURE_MAP_KEYS[: len(FeatureMap._fields)])
    feature_map = FeatureMap(base_units, *(array.astype(np.float32) for array in parameters))
    moves = _MAP_FRACTIONS[decision] * (feature_map.predict_features(base_features) - base_features)
    features = np.hstack([base_features, base_features + moves])
    return {get_features_key(None): features.astype(NUMPY_DTYPES["BF16"])}
