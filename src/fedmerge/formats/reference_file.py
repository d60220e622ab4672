"""Reads and validates the operator's file of reference inputs."""

import math
import os
from collections.abc import Mapping

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.dtypes import Array
from fedmerge.formats.reference import INPUTS_KEY, ReferenceInputs
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import compute_model_digest, describe_array, read_tensor_file

ReferenceSource = Mapping[str, Array] | str | os.PathLike[str]


def load_reference_inputs(spec: ModelSpec, source: ReferenceSource) -> tuple[ReferenceInputs, Array]:
    """Return the description and the samples of a file, or of its tensors, if they fit ``spec``."""
    name = "reference_inputs" if isinstance(source, Mapping) else "The file of reference inputs"
    if spec.backbone is None:
        raise InvalidInputError(
            "invalid_reference_inputs",
            "The spec has no backbone to run on reference inputs. Derive it again; derive_spec logs the "
            "reason if it cannot export the model.",
        )
    arrays = source if isinstance(source, Mapping) else read_tensor_file(source, name)[1]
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
