import random

import pytest

from fedmerge.storage.checksums import SegmentChecksums


@pytest.mark.parametrize("size", [1, 2**16, 2**16 + 3, 2**20 - 1])
def test_a_flipped_bit_is_detected_in_every_extent_that_contains_it(size):
    generator = random.Random(size)
    payload = memoryview(bytearray(generator.randbytes(size)))
    checksums = SegmentChecksums(payload)

    def read_range(start, stop):
        return checksums.read_verified(
            lambda offset, count: payload[offset : offset + count], slice(start, stop)
        )

    for index in (0, size - 1, *generator.choices(range(size), k=50)):
        start, stop = generator.randint(0, index), generator.randint(index + 1, size)
        assert read_range(start, stop) == payload[start:stop]
        mask = 1 << generator.randrange(8)
        payload[index] ^= mask
        assert read_range(start, stop) is None
        assert read_range(index, index + 1) is None
        payload[index] ^= mask


@pytest.mark.parametrize("sizes", [(0, 5), (5, 0, 7), (2**18, 3), (2**18 - 1, 1, 2**19 + 9, 2**18)])
def test_parts_have_the_checksums_of_their_concatenation(sizes):
    parts = [random.Random(size).randbytes(size) for size in sizes]
    assert SegmentChecksums(*map(memoryview, parts)) == SegmentChecksums(memoryview(b"".join(parts)))


@pytest.mark.parametrize("size", [2**20, 3 * 2**20 + 5])
def test_file_matches_only_if_it_starts_with_every_byte_of_the_payload(tmp_path, size):
    payload = random.Random(size).randbytes(size)
    checksums = SegmentChecksums(memoryview(payload))

    def match_content(content):
        (tmp_path / "file").write_bytes(content)
        with (tmp_path / "file").open("rb") as file:
            return checksums.match_file(file.fileno())

    assert match_content(payload + b"trailer")
    assert not match_content(payload[:-1])
    for index in (0, size // 2, size - 1):
        assert not match_content(payload[:index] + bytes([payload[index] ^ 1]) + payload[index + 1 :])
