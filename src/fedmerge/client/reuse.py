"""Finds the parts of a model's download that an earlier version on the disk already holds."""

from pathlib import Path

from fedmerge.errors import InvalidInputError
from fedmerge.formats.changes import decode_tensor
from fedmerge.formats.dtypes import Array
from fedmerge.formats.entries import CODES_PREFIX, WEIGHT_PREFIX
from fedmerge.formats.tensor_file import get_array_bytes, parse_tensor_offsets, read_tensor_file
from fedmerge.formats.tensor_masks import decode_tensor_mask

_MIN_REUSED_BYTES = 4096  # Skipping fewer bytes saves less than another request costs.


def write_known_tensors(
    source_path: Path, target_path: Path, header: bytes, mask: str | None, change_path: Path | None
) -> list[range]:
    """Write the tensors of ``mask`` and of a model change into a file with its final size and ``header``.

    Return the byte ranges that need no download, in ascending order. The caller verifies their content.
    """
    try:
        source, target = read_tensor_file(source_path)[1], read_tensor_file(target_path)[1]
        change = read_tensor_file(change_path)[1] if change_path else {}
    except (InvalidInputError, OSError):  # The source is no model, or another process has evicted it.
        return []
    unchanged_names = set(decode_tensor_mask(mask or "0", target))

    def read_tensor(name: str) -> Array | None:
        if CODES_PREFIX + name in change:
            is_usable = name in source and source[name].shape == change[CODES_PREFIX + name].shape
            return decode_tensor(change, name, source[name]) if is_usable else None
        return source.get(name) if name in unchanged_names else change.get(WEIGHT_PREFIX + name)

    offsets = parse_tensor_offsets(memoryview(header))
    ranges: list[range] = []
    with target_path.open("r+b") as file:
        for name in sorted(target, key=offsets.__getitem__):
            if (array := read_tensor(name)) is not None and array.nbytes == target[name].nbytes:
                start = file.seek(offsets[name])
                file.write(get_array_bytes(array))
                if ranges and ranges[-1].stop == start:
                    start = ranges.pop().start
                ranges.append(range(start, file.tell()))
    return [item for item in ranges if len(item) >= _MIN_REUSED_BYTES]
