"""Algorithm 2 voted on a buffer with a sort that orders 0.0 and -0.0 differently on each CPU type.

So a replay accepts both signs: it gives each zero of such a buffer the sign that the published model has.
"""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.entries import FLOAT_DTYPES
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec, TensorSpec
from fedmerge.merge.api import MergeResult


def list_ambiguous_tensors(spec: ModelSpec, algorithm_version: int) -> list[TensorSpec]:
    tensors = spec.tensors if algorithm_version == 2 else ()
    return [tensor for tensor in tensors if tensor.role == "buffer" and tensor.dtype in FLOAT_DTYPES]


def copy_zero_signs(result: MergeResult, published: Mapping[str, Array]) -> MergeResult:
    """``published`` holds the ambiguous tensors. No other bit of ``result`` changes."""
    arrays = dict(result.tensors)
    for name, array in published.items():
        arrays[name] = np.where((arrays[name] == 0) & (array == 0), array, arrays[name])
    tensors = ModelArrays.from_metadata(arrays, result.tensors.metadata, "the merged model")
    return replace(result, tensors=tensors) if published else result
