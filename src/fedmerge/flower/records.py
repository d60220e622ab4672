"""What the strategy and the member add to Flower's messages.

Each of fedmerge's files travels as one ``Array`` of bytes. That keeps its metadata and its bfloat16 tensors,
which Flower's NumPy serialisation loses.
"""

from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TypeVar

from flwr.app import Array, ArrayRecord

from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.schema import Digest, StoredRecord
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec

# Records of a train message: a ConfigRecord with the RoundConfig, and an ArrayRecord with files.
CONFIG_RECORD_KEY = "fedmerge-config"
FILES_RECORD_KEY = "fedmerge-files"

SPEC_KEY = "spec"
MEAN_STEP_KEY = "mean-step"
PREVIOUS_MODEL_KEY = "previous-model"
MERGED_MEAN_STEP_KEY = "merged-mean-step"
UPDATE_KEY = "fedmerge-update"

Content = TypeVar("Content")


class RoundConfig(StoredRecord):
    """``merged_digest`` and ``weight_factor`` describe the node's last merged update."""

    base_version: int
    importance: ImportanceKind
    arrayrecord_key: str
    merged_digest: Digest | None = None
    weight_factor: float = 1.0


def encode_file(save: Callable[[Path], object]) -> Array:
    """Return the file that ``save`` writes."""
    with TemporaryDirectory() as directory:
        path = Path(directory, "file")
        save(path)
        data = path.read_bytes()
    return Array(dtype="uint8", shape=(len(data),), stype="fedmerge.file", data=data)


def decode_file(array: Array, load: Callable[[Path], Content]) -> Content:
    """Return what ``load`` reads from the file. A memory map outlasts the file's deletion."""
    with TemporaryDirectory() as directory:
        path = Path(directory, "file")
        path.write_bytes(array.data)
        return load(path)


def decode_model(record: ArrayRecord, spec: ModelSpec) -> ModelArrays:
    """Return the model in Flower's own record, whose classifier rows follow the catalog, if there is one."""
    return ModelArrays({name: array.numpy() for name, array in record.items()}).apply_catalog(spec)
