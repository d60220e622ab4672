"""Reference inputs: public samples on which the members' models and the merged one are compared."""

import math
import os
import re
from collections.abc import Mapping
from typing import TYPE_CHECKING, Literal

import numpy as np
from pydantic import Field

from fedmerge.errors import InvalidInputError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.dtypes import Array
from fedmerge.formats.schema import Digest, StoredRecord
from fedmerge.formats.tensor_file import compute_model_digest, describe_array, read_tensor_file

if TYPE_CHECKING:
    from fedmerge.formats.spec import ModelSpec

INPUTS_KEY = "inputs"
MAX_SAMPLE_COUNT = 4096
MAX_FEATURE_COUNT = 2048
"""With more, the samples do not determine a regression on the features."""
FEATURES_KEY_PATTERN = re.compile(r"reference_features/(synthetic|[0-9a-f]{64})")

_MAX_SMALL_BACKBONE_COST = 10_000_000
_MIN_SAMPLE_COUNT = 512
_SAMPLES_PER_FEATURE = 16

ReferenceSource = Mapping[str, Array] | str | os.PathLike[str]


class ReferenceInputs(StoredRecord):
    """Describes the operator's safetensors file. ``digest`` is its SHA-256."""

    digest: Digest
    sample_count: int = Field(ge=1, le=MAX_SAMPLE_COUNT)
    dtype: Literal["F32", "F16", "BF16"]


def get_features_key(digest: str | None) -> str:
    """Return the key of an update's features on the file with ``digest``, or on the synthetic inputs."""
    return f"reference_features/{digest or 'synthetic'}"


def has_large_backbone(spec: "ModelSpec") -> bool:
    """Return whether members compute their own features, because a pass per input would slow the merge."""
    return spec.backbone_cost > _MAX_SMALL_BACKBONE_COST


def count_batches(spec: "ModelSpec", has_base: bool = True) -> int:
    """Return the number of batches on which a merge runs the backbone of ``spec``."""
    assert spec.backbone is not None
    limit = MAX_SAMPLE_COUNT // 2 if has_large_backbone(spec) else MAX_SAMPLE_COUNT
    sample_count = min(max(_SAMPLES_PER_FEATURE * spec.feature_count, _MIN_SAMPLE_COUNT), limit)
    return -(-(sample_count if has_base else limit) // spec.backbone.batch_size)


def load_reference_inputs(spec: "ModelSpec", source: ReferenceSource) -> tuple[ReferenceInputs, Array]:
    """Return the description and the samples of a file, or of its tensors, if they fit ``spec``."""
    name = "reference_inputs" if isinstance(source, Mapping) else "The file of reference inputs"
    if spec.backbone is None:
        raise InvalidInputError(
            "invalid_reference_inputs",
            "The spec has no backbone to run on reference inputs. Derive it again; derive_spec logs the "
            "reason if it cannot export the model.",
        )
    arrays = source if isinstance(source, Mapping) else read_tensor_file(source)[0]
    if list(arrays) != [INPUTS_KEY]:
        message = f"{name} has the tensors {list(arrays)[:3]}; expected only {INPUTS_KEY!r}."
        raise InvalidInputError("invalid_reference_inputs", message)
    samples, shape = np.asarray(arrays[INPUTS_KEY], order="C"), spec.backbone.input_shape[1:]
    if samples.shape[1:] != shape:
        message = f"{name} has the shape {list(samples.shape)}; expected samples of the shape {list(shape)}."
        raise InvalidInputError("invalid_reference_inputs", message)
    document = {
        "digest": compute_model_digest({INPUTS_KEY: samples})
        if isinstance(source, Mapping)
        else compute_file_digest(source),
        "sample_count": len(samples),
        "dtype": describe_array(INPUTS_KEY, samples).dtype,
    }
    description = ReferenceInputs.parse_document(document, "invalid_reference_inputs", name)
    for index, sample in enumerate(samples.reshape(-1, math.prod(shape))):
        if not np.isfinite(sample).all():
            raise InvalidInputError(
                "invalid_reference_inputs", f"{name} has NaN or infinity in sample {index}."
            )
    return description, samples
