"""The refitted classifier: tensors that a merge fitted to the measured features of its base model.

It is a safetensors file with the metadata of that merge's model file, so its rows follow the merge's catalog,
which can be longer than the base's. Each tensor replaces the base's tensor of the same name.
"""

import os
from collections.abc import Mapping
from pathlib import Path

from fedmerge.errors import FedmergeError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.tensor_file import TensorFile, read_tensor_file

_DIGEST_FIELD = "refitted_classifier_digest"


class RefittedClassifier(TensorFile):
    """The replacement tensors, by name."""

    def apply_to(self, base_model: Mapping[str, Array]) -> ModelArrays:
        """Return the refitted model. Its metadata names this file's digest, by which it is verified."""
        model = ModelArrays.from_metadata({**base_model, **self}, self.metadata, "the refitted classifier")
        model.metadata = {**self.metadata, _DIGEST_FIELD: self.digest}
        return model


def read_refitted_model(base_path: Path, classifier_path: Path) -> ModelArrays:
    return RefittedClassifier.load(classifier_path).apply_to(ModelArrays.load(base_path))


def read_classifier_digest(model_path: str | os.PathLike[str]) -> str | None:
    """Return the digest of the refitted classifier that a file claims to hold, or None."""
    try:
        return read_tensor_file(model_path)[0].get(_DIGEST_FIELD)
    except FedmergeError:
        return None
