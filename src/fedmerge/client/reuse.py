"""Finds the parts of a model's download that an earlier version on the disk already holds."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from fedmerge.errors import InvalidInputError
from fedmerge.formats.changes import decode_change
from fedmerge.formats.dtypes import Array
from fedmerge.formats.entries import CODES_PREFIX, WEIGHT_PREFIX
from fedmerge.formats.row_blocks import list_row_slices
from fedmerge.formats.tensor_file import get_array_bytes, parse_tensor_offsets, read_tensor_file
from fedmerge.formats.tensor_masks import decode_tensor_mask
from fedmerge.formats.update_schema import SCALES_PREFIX

_MIN_REUSED_BYTES = 4096  # Skipping fewer bytes saves less than another request costs.


class KnownTensor(NamedTuple):
    """The bytes at ``offset``: those of ``array``, after ``change``, which holds codes and scales."""

    offset: int
    array: Array
    change: tuple[Array, Array] | None = None

    @property
    def stop(self) -> int:
        return self.offset + self.array.nbytes

    def iterate_bytes(self) -> Iterator[memoryview]:
        if self.change is None:
            yield get_array_bytes(self.array)
            return
        codes, scales = self.change
        for rows in list_row_slices(codes.shape):
            yield get_array_bytes(decode_change(self.array[rows], codes[rows], scales[rows]))


def list_known_tensors(
    source_path: Path, target_path: Path, header: bytes, mask: str | None, change_path: Path | None
) -> list[KnownTensor]:
    """Return the tensors of ``mask`` and of a model change, for a file with its final size and ``header``.

    They are in ascending order, and do not overlap. The caller verifies their content.
    """
    try:
        source, target = read_tensor_file(source_path)[1], read_tensor_file(target_path)[1]
        change = read_tensor_file(change_path)[1] if change_path else {}
    except (InvalidInputError, OSError):  # The source is no model, or another process has evicted it.
        return []
    unchanged_names = set(decode_tensor_mask(mask or "0", target))
    offsets = parse_tensor_offsets(memoryview(header))

    def find_tensor(name: str) -> KnownTensor | None:
        if (codes := change.get(CODES_PREFIX + name)) is not None:
            if name not in source or source[name].shape != codes.shape:
                return None
            return KnownTensor(offsets[name], source[name], (codes, change[SCALES_PREFIX + name]))
        array = source.get(name) if name in unchanged_names else change.get(WEIGHT_PREFIX + name)
        return None if array is None else KnownTensor(offsets[name], array)

    runs: list[list[KnownTensor]] = []
    for name in sorted(target, key=offsets.__getitem__):
        tensor = find_tensor(name)
        if tensor and tensor.array.dtype == target[name].dtype and 0 < tensor.array.size == target[name].size:
            if not runs or runs[-1][-1].stop != tensor.offset:
                runs.append([])
            runs[-1].append(tensor)
    return [tensor for run in runs if run[-1].stop - run[0].offset >= _MIN_REUSED_BYTES for tensor in run]
