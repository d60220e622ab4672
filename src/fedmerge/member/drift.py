"""A member's drift correction d: SCAFFOLD's control variates, as a change of the weights.

After a round, d ← decay · (the part of d that was applied) + u - (w - θ), where the member trained from θ to
w, and u is the mean step of the version that merged w. The next round adds d to the weights, step by step.
"""

import json
import os
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np

from fedmerge.errors import IntegrityError
from fedmerge.formats.catalog import RowNames, find_rows
from fedmerge.formats.dtypes import Array
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.tensor_file import (
    ArraysWithMetadata,
    compute_model_digest,
    read_tensor_file,
    write_tensor_file,
)


def arrange_rows(array: Array, source_names: RowNames | None, target_names: RowNames | None) -> Array:
    """Return one row of ``array`` for each of ``target_names``, with 0 for a class that it lacks."""
    if source_names is None or target_names is None or source_names == target_names:
        return array
    rows = np.array(find_rows(target_names, source_names))
    arranged: Array = array[rows]
    arranged[rows < 0] = 0
    return arranged


def name_rows(
    arrays: Mapping[str, Array], class_names: RowNames | None, class_tensor_names: Iterable[str]
) -> ModelArrays:
    """``arrays`` may lack the class tensors, if they are frozen or have no step."""
    present_names = tuple(name for name in class_tensor_names if name in arrays)
    return ModelArrays(arrays, class_names if present_names else None, present_names)


@dataclass(frozen=True)
class DriftState:
    """What a member keeps between rounds. The default state corrects nothing.

    ``corrections`` holds d in float32, by parameter name. While there is a ``pending_digest``, that of the
    member's last update, it still lacks the term u. ``rate_sums`` is the sum of each parameter's learning
    rates over the last round, and ``base_version`` is that of the update.
    """

    corrections: ModelArrays = field(default_factory=lambda: ModelArrays({}))
    rate_sums: Mapping[str, float] = field(default_factory=dict)
    pending_digest: str | None = None
    base_version: int | None = None

    def compute_age_factor(self, version: int) -> float:
        """Return 1 / (1 + missed versions) for a round from ``version``, since drift shrinks over rounds."""
        return 1.0 if self.base_version is None else 1 / max(version - self.base_version, 1)

    def add_mean_step(self, mean_step: MeanStep | None) -> Self:
        """Complete the corrections with the mean step of the version that merged the pending update.

        A tensor or a row without a step gets no correction.
        """
        pending, corrections = self.corrections, {}
        for name, correction in pending.items():
            if mean_step is None or (step := mean_step.read_change(name)) is None:
                continue
            if name in pending.class_tensor_names:
                step = arrange_rows(step, mean_step.class_names, pending.class_names)
            if step.shape == correction.shape:
                has_step = step.any(axis=tuple(range(1, step.ndim)), keepdims=True)
                corrections[name] = np.asarray((correction + step) * has_step)
        arrays = name_rows(corrections, pending.class_names, pending.class_tensor_names)
        return replace(self, corrections=arrays, pending_digest=None)

    def save(self, path: str | os.PathLike[str]) -> None:
        metadata = dict(self.corrections.metadata)
        metadata["drift_state"] = json.dumps([self.rate_sums, self.pending_digest, self.base_version])
        metadata["digest"] = compute_model_digest(ArraysWithMetadata(self.corrections, metadata))
        write_tensor_file(path, self.corrections, metadata)

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Raise ``FedmergeError`` if the file is damaged."""
        metadata, arrays = read_tensor_file(path)
        if metadata.pop("digest", None) != compute_model_digest(ArraysWithMetadata(arrays, metadata)):
            raise IntegrityError("digest_mismatch", f"{path} does not match the digest in its metadata.")
        corrections = ModelArrays.from_metadata(arrays, metadata, os.fspath(path))
        return cls(corrections, *json.loads(metadata["drift_state"]))
