import hashlib
import json
import pickle
import zipfile

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy

from fedmerge import FedmergeError, Update, create_mlp_spec
from fedmerge.formats.digest import BLOCK_BYTES, compute_chunk_digest
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.layout import MAX_CHUNK_BYTES, plan_chunks
from fedmerge.formats.tensor_file import MAX_UPDATE_HEADER_BYTES, read_tensor_file, write_model_file

SPEC = create_mlp_spec([3, 5, 2])
METADATA = {"format_version": "1", "sample_count": "10", "base_version": "0"}


def create_update(spec=SPEC):
    generator = np.random.default_rng(0)
    tensors = {tensor.name: generator.standard_normal(tensor.shape, np.float32) for tensor in spec.tensors}
    return Update.from_arrays(tensors, {name: array**2 for name, array in tensors.items()}, 10)


def assert_refused(code, text, function, *arguments):
    with pytest.raises(FedmergeError) as raised:
        function(*arguments)
    assert raised.value.code == code
    assert text in raised.value.message


def write_raw_file(path, header, data):
    text = json.dumps(header).encode()
    path.write_bytes(len(text).to_bytes(8, "little") + text + data)


def test_digest_ignores_tensor_order_writer_and_memory_layout(tmp_path):
    update = create_update()
    update.save(tmp_path / "own")
    safetensors.numpy.save_file(update.arrays, tmp_path / "library", METADATA)
    reordered = Update(
        {key: np.asfortranarray(array) for key, array in reversed(update.arrays.items())}, 10, 0
    )
    digests = {Update.load(tmp_path / name).digest for name in ("own", "library")}
    assert digests == {update.digest} == {reordered.digest}


def test_digest_covers_metadata_and_values():
    update = create_update()
    changed = update.arrays | {"weight/layers.0.bias": np.zeros(5, np.float32)}
    updates = [update, Update(update.arrays, 11), Update(update.arrays, 10, 1), Update(changed, 10)]
    assert len({update.digest for update in updates}) == 4


def test_from_arrays_copies_its_arguments():
    weight = np.ones(3, np.float32)
    update = Update.from_arrays({"weight": weight}, {"weight": weight}, 1)
    weight += 1
    assert update.tensors["weight"].tolist() == [1, 1, 1]


def test_loaded_update_can_replace_its_own_file(tmp_path):
    create_update().save(tmp_path / "update")
    Update.load(tmp_path / "update").save(tmp_path / "update")
    assert Update.load(tmp_path / "update").digest == create_update().digest


def test_model_file_keeps_every_dtype_and_shape(tmp_path):
    arrays = {
        f"{name}{shape}": np.ones(shape, dtype)
        for name, dtype in NUMPY_DTYPES.items()
        for shape in [(), (0, 2), (3,)]
    }
    digest = write_model_file(tmp_path / "model", arrays)
    assert digest == hashlib.sha256((tmp_path / "model").read_bytes()).hexdigest()
    _, loaded = read_tensor_file(tmp_path / "model")
    for name, array in arrays.items():
        np.testing.assert_array_equal(loaded[name], array, strict=True)


def test_unaligned_tensors_are_read_aligned(tmp_path):
    header = {
        "flag": {"dtype": "U8", "shape": [1], "data_offsets": [0, 1]},
        "value": {"dtype": "F64", "shape": [1], "data_offsets": [1, 9]},
    }
    write_raw_file(tmp_path / "file", header, b"\x01" + np.float64(2.5).tobytes())
    value = read_tensor_file(tmp_path / "file")[1]["value"]
    assert value.flags.aligned and value.tolist() == [2.5]


@pytest.mark.parametrize(
    "sample_count", ["0", "-3", "2.5", "", "1e400", "9" * 5000, None], ids=lambda value: str(value)[:8]
)
def test_invalid_sample_count_is_refused(tmp_path, sample_count):
    metadata = {
        key: value for key, value in (METADATA | {"sample_count": sample_count}).items() if value is not None
    }
    safetensors.numpy.save_file(create_update().arrays, tmp_path / "update", metadata)
    assert_refused("invalid_sample_count", "sample_count", Update.load, tmp_path / "update")


@pytest.mark.parametrize(
    ("key", "array", "code"),
    [
        ("weight/layers.0.bias", np.full(5, np.nan, np.float32), "non_finite_value"),
        ("fisher/layers.0.bias", np.full(5, np.inf, ml_dtypes.bfloat16), "non_finite_value"),
        ("fisher/layers.0.bias", np.full(5, -1, ml_dtypes.bfloat16), "negative_value"),
        ("fisher/layers.0.bias", np.full(5, -1, np.float32), "negative_value"),
        ("weight/layers.0.bias", np.zeros(6, np.float32), "wrong_shape"),
        ("weight/layers.0.bias", np.zeros(5, np.float64), "wrong_dtype"),
        ("weight/layers.0.bias", np.zeros(5, np.complex64), "wrong_dtype"),
        ("weight/extra", np.zeros(5, np.float32), "unexpected_tensor"),
        ("weight/layers.0.bias", None, "missing_tensor"),
        ("fisher/layers.0.bias", None, "missing_tensor"),
    ],
)
def test_invalid_tensor_is_named(key, array, code):
    arrays = {
        key: array for key, array in (create_update().arrays | {key: array}).items() if array is not None
    }
    assert_refused(code, key, Update(arrays, 10).validate, SPEC)


def test_wrong_importance_kind_is_refused():
    assert_refused("wrong_importance", "kronecker", create_update().validate, SPEC, "kronecker")


def test_checkpoints_are_refused_with_instructions(tmp_path):
    write_model_file(tmp_path / "plain", create_update().tensors)
    (tmp_path / "pickle").write_bytes(pickle.dumps(create_update().tensors))
    with zipfile.ZipFile(tmp_path / "zip", "w") as archive:
        archive.writestr("data.pkl", b"")
    for name in ("plain", "pickle", "zip"):
        assert_refused("not_an_update", "create_update", Update.load, tmp_path / name)


def test_truncated_file_is_refused_at_every_length(tmp_path):
    create_update().save(tmp_path / "update")
    data = (tmp_path / "update").read_bytes()
    for length in range(len(data)):
        (tmp_path / "update").write_bytes(data[:length])
        assert_refused("invalid_file", "truncated", Update.load, tmp_path / "update")


def test_overlapping_offsets_and_oversized_headers_are_refused(tmp_path):
    entry = {"dtype": "U8", "shape": [4], "data_offsets": [0, 4]}
    write_raw_file(tmp_path / "overlap", {"weight/a": entry, "weight/b": entry}, bytes(4))
    assert_refused("invalid_file", "offset", Update.load, tmp_path / "overlap")
    (tmp_path / "large").write_bytes((MAX_UPDATE_HEADER_BYTES + 1).to_bytes(8, "little") + b"{")
    assert_refused("header_too_large", str(MAX_UPDATE_HEADER_BYTES), Update.load, tmp_path / "large")


def test_corrupted_header_raises_only_documented_errors(tmp_path):
    create_update().save(tmp_path / "update")
    data = (tmp_path / "update").read_bytes()
    generator = np.random.default_rng(1)
    refused_count = 0
    for _ in range(500):
        corrupted = bytearray(data)
        corrupted[generator.integers(600)] = generator.integers(256)
        (tmp_path / "corrupted").write_bytes(corrupted)
        try:
            Update.load(tmp_path / "corrupted").validate(SPEC)
        except FedmergeError:
            refused_count += 1
    assert refused_count > 400


@pytest.mark.parametrize("widths", [[3, 5, 2], [7, 1101, 1101, 3], [2100, 2100, 11]])
def test_chunks_cover_every_byte_once_with_aligned_blocks(widths):
    spec = create_mlp_spec(widths)
    update = create_update(spec)
    descriptor = update.describe()
    chunks = plan_chunks(spec, descriptor.entries)
    assert chunks == plan_chunks(spec, descriptor.entries[::-1])
    restored = {key: bytearray(array.nbytes) for key, array in update.arrays.items()}
    for chunk in chunks:
        data = b"".join(block.get_bytes(update.arrays) for block in chunk.blocks)
        assert len(data) == chunk.size <= MAX_CHUNK_BYTES
        parts = [data[block.offset : block.offset + block.size] for block in chunk.blocks]
        assert chunk.compute_digest(descriptor) == compute_chunk_digest(
            hashlib.sha256(part).hexdigest() for part in parts
        )
        for block, part in zip(chunk.blocks, parts, strict=True):
            assert block.offset % update.arrays[block.key].itemsize == 0
            start = block.block_index * BLOCK_BYTES
            restored[block.key][start : start + block.size] = part
    assert sum(chunk.size for chunk in chunks) == sum(map(len, restored.values()))
    assert restored == {key: array.tobytes() for key, array in update.arrays.items()}
