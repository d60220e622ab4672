import numpy as np
import pytest

from fedmerge import InvalidInputError, ModelSpec
from fedmerge.formats.spec import LayerSpec, SpectralNorm
from tests.merge.averaging.support import create_members, create_tensor_spec, merge_members

SHAPE = (6, 5, 3)


def create_spec(axis):
    sizes = {"u": SHAPE[axis], "v": 90 // SHAPE[axis]}
    vectors = (create_tensor_spec(name, (size,), "buffer") for name, size in sizes.items())
    return ModelSpec(
        tensors=(create_tensor_spec("weight", SHAPE), *vectors),
        layers=(LayerSpec(name="layer", kind="other", weight="weight"),),
        spectral_norms=(SpectralNorm(weight="weight", left_vector="u", right_vector="v", axis=axis),),
    )


@pytest.mark.parametrize("axis", [0, 1])
def test_published_vectors_give_the_spectral_norm_of_the_merged_weight(axis):
    spec = create_spec(axis)
    tensors = merge_members(spec, create_members(spec, "diagonal"), algorithm_version=2).tensors
    matrix = np.moveaxis(tensors["weight"], axis, 0).reshape(SHAPE[axis], -1)
    assert tensors["u"] @ matrix @ tensors["v"] == pytest.approx(np.linalg.norm(matrix, 2), rel=1e-4)


def test_vectors_of_a_frozen_layer_keep_their_bits():
    spec = create_spec(0)
    arrays = create_members(spec, "diagonal")[0]
    tensors = merge_members(spec, [arrays] * 3, algorithm_version=2).tensors
    assert all(np.array_equal(tensor, arrays[f"weight/{name}"]) for name, tensor in tensors.items())


def test_a_vector_of_the_wrong_size_is_refused():
    document = create_spec(0).model_dump_json().replace('"axis":0', '"axis":1')
    with pytest.raises(InvalidInputError, match="'u' is not an untied floating-point buffer of size 5"):
        ModelSpec.parse_document(document, "invalid_spec", "The spec")
