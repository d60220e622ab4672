"""What the strategy and the member add to Flower's messages.

Each of fedmerge's files travels as one ``Array`` of bytes. That keeps its metadata and its bfloat16 tensors,
which Flower's NumPy serialisation loses.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import product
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
REFERENCE_INPUTS_KEY = "reference-inputs"
UPDATE_KEY = "fedmerge-update"

_WRAPPER_ATTRIBUTES = ("module", "_module", "_orig_mod")  # DataParallel, Opacus and torch.compile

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


def map_tensor_names(keys: Iterable[str], spec: ModelSpec) -> dict[str, str]:
    """Return the spec's name for each key of a state dictionary, which may be that of a wrapped model."""

    def list_candidates(key: str) -> Iterator[str]:
        choices = [(part, "") if part in _WRAPPER_ATTRIBUTES else (part,) for part in key.split(".")]
        return (".".join(filter(None, parts)) for parts in product(*choices))

    return {key: next(filter(spec.tensors_by_name.__contains__, list_candidates(key)), key) for key in keys}


def decode_model(record: ArrayRecord, spec: ModelSpec) -> ModelArrays:
    """Return the model in Flower's own record, whose classifier rows follow the catalog, if there is one."""
    names = map_tensor_names(record, spec)
    return ModelArrays({names[key]: array.numpy() for key, array in record.items()}).apply_catalog(spec)
