"""Finds the parts of a model's download that an earlier version on the disk already holds."""

from pathlib import Path

from fedmerge.errors import InvalidInputError
from fedmerge.formats.tensor_file import get_array_bytes, parse_tensor_offsets, read_tensor_file
from fedmerge.formats.tensor_masks import decode_tensor_mask

_MIN_REUSED_BYTES = 4096  # Skipping fewer bytes saves less than another request costs.


def copy_unchanged_tensors(source_path: Path, target_path: Path, header: bytes, mask: str) -> list[range]:
    """Copy the tensors in ``mask`` into a file that has its final size and ``header``.

    Return the byte ranges that need no download, in ascending order. The caller verifies their content.
    """
    try:
        source, target = read_tensor_file(source_path)[1], read_tensor_file(target_path)[1]
    except (InvalidInputError, OSError):  # The source is no model, or another process has evicted it.
        return []
    offsets = parse_tensor_offsets(memoryview(header))
    ranges: list[range] = []
    with target_path.open("r+b") as file:
        for name in sorted(decode_tensor_mask(mask, target), key=offsets.__getitem__):
            if name in source and source[name].nbytes == target[name].nbytes:
                start = file.seek(offsets[name])
                file.write(get_array_bytes(source[name]))
                if ranges and ranges[-1].stop == start:
                    start = ranges.pop().start
                ranges.append(range(start, file.tell()))
    return [item for item in ranges if len(item) >= _MIN_REUSED_BYTES]
