"""Weights as 8-bit changes from their base: the codec, the validation, and the merge of such updates."""

import numpy as np
import pytest

from fedmerge import InvalidInputError, Update, create_mlp_spec, merge_updates
from fedmerge.formats.changes import decode_change, encode_change
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.tensor_file import compute_model_digest
from fedmerge.merge.api import OldBase
from tests.support.changes import BASE, CLASS_NAMES, SPEC, create_update

CODES_KEY, SCALES_KEY = "change_codes/layers.0.weight", "change_scales/layers.0.weight"


def decode_reference(base, codes, scales):
    matrix = codes.reshape(len(codes), -1).astype(np.float32)
    factors = np.repeat(scales.astype(np.float32), 64, axis=1)[:, : matrix.shape[1]]
    return base - (matrix * factors).reshape(codes.shape)


@pytest.mark.parametrize("shape", [(3, 64), (5, 9), (700, 200), (4, 3, 7, 7)])
def test_decoding_matches_the_formula_and_keeps_unchanged_bits(shape):
    generator = np.random.default_rng(0)
    base = generator.standard_normal(shape, np.float32)
    base[0] = -0.0
    weight = base + 0.01 * generator.standard_normal(shape, np.float32)
    weight[0] = base[0]
    decoded = decode_change(base, *encode_change(weight, base))
    assert decoded.tobytes() == decode_reference(base, *encode_change(weight, base)).tobytes()
    assert decoded[0].tobytes() == base[0].tobytes()
    assert np.linalg.norm(decoded - weight) < 0.007 * np.linalg.norm(weight - base)


@pytest.mark.parametrize("transform", [np.flip, lambda w: w * np.nan, lambda w: w * 1e30])
def test_reordered_or_exploded_tensor_is_not_encoded(transform):
    assert encode_change(transform(BASE["layers.0.weight"]), BASE["layers.0.weight"]) is None


@pytest.mark.parametrize(
    ("key", "transform", "code"),
    [
        (SCALES_KEY, None, "missing_tensor"),
        (SCALES_KEY, lambda array: array[:, :1], "wrong_shape"),
        (SCALES_KEY, lambda array: array.astype(np.float32), "wrong_dtype"),
        (SCALES_KEY, np.negative, "invalid_file"),
        (SCALES_KEY, lambda array: np.full(array.shape, 1e30, NUMPY_DTYPES["BF16"]), "invalid_file"),
        (CODES_KEY, lambda array: array[:, 1:], "wrong_shape"),
        (CODES_KEY, lambda array: array.view(np.uint8), "wrong_dtype"),
        ("weight/layers.0.weight", lambda _: BASE["layers.0.weight"], "duplicate_tensor"),
    ],
)
def test_malformed_change_is_refused(key, transform, code):
    update = create_update(0)
    arrays = {name: array for name, array in update.arrays.items() if name != key}
    arrays |= {key: transform(update.arrays.get(key))} if transform else {}
    with pytest.raises(InvalidInputError) as error:
        Update(arrays, 1, 1, update.base_digest).validate(SPEC)
    assert error.value.code == code


def test_changes_need_the_digest_and_the_model_of_their_base():
    with pytest.raises(InvalidInputError, match="no base_digest"):
        Update(create_update(0).arrays, 1).validate(SPEC)
    with pytest.raises(InvalidInputError, match="base_model"):
        merge_updates(SPEC, [create_update(0)])
    with pytest.raises(InvalidInputError, match="holds changes"):
        merge_updates(SPEC, [create_update(0)], base_model=BASE, algorithm_version=3)


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("added_count", [0, 3])
def test_merge_of_changes_equals_that_of_the_decoded_weights(added_count, is_late):
    """The catalog has grown by ``added_count`` classes, and the last member lists two in another order."""
    names = [*CLASS_NAMES, *(f"new-{index}" for index in range(added_count))]
    spec = create_mlp_spec((160, 128, len(names)), class_names=names)
    swapped_names = [names[1], names[0], *names[2:]]
    updates = [create_update(i, spec=spec, names=swapped_names if i == 3 else names) for i in range(4)]
    assert all(len(update.quantized_names) == 2 for update in updates)
    base, options = BASE, {}
    if is_late:
        base = {name: array * np.float32(1.01) for name, array in BASE.items()}
        options = {"old_bases": {1: OldBase(1, BASE)}}
    decoded = [update.decode_changes(BASE) for update in updates]
    actual, expected = (merge_updates(spec, u, base_model=base, **options) for u in (updates, decoded))
    assert compute_model_digest(actual.tensors) == compute_model_digest(expected.tensors)


def test_change_whose_old_base_is_lost_applies_to_the_current_base():
    updates = [create_update(index) for index in range(3)]
    actual, expected = (
        merge_updates(SPEC, inputs, base_model=BASE, old_bases={1: OldBase(1, None)}).model_digest
        for inputs in (updates, [update.decode_changes(BASE) for update in updates])
    )
    assert actual == expected
