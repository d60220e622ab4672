"""Reference inputs: public samples on which the members' models and the merged one are compared."""

import re
from typing import TYPE_CHECKING, Literal

from pydantic import Field

from fedmerge.formats.schema import Digest, StoredRecord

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
