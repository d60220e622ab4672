"""A node refuses a spec whose backbone it could not run within bounded memory."""

import numpy as np
import pytest

from fedmerge import InvalidInputError, ModelSpec, create_mlp_spec
from fedmerge.formats.backbone import Constant

OPERATIONS = [("input", [], [0]), ("tensor", [], [0]), ("permute", [1], [1, 0]), ("matmul", [0, 2], [])]
BACKBONE = {"input_shape": [2, 6], "tensor_names": ["layers.0.weight"], "operations": OPERATIONS}
ZEROS = Constant.from_array(np.zeros(3)).values


def parse_spec(**changes):
    document = create_mlp_spec([6, 8, 3]).model_dump() | {"backbone": BACKBONE | changes}
    return ModelSpec.parse_document(document, "invalid_spec", "The spec")


def append_operation(*operation):
    return {"operations": [*OPERATIONS, operation]}


def test_backbone_survives_a_catalog_change_and_a_file(tmp_path):
    spec = parse_spec(first_layer={"name": "layers.0", "operand": 0})
    spec.resize_classifier(4, tuple("abcd")).save(tmp_path / "spec.json")
    assert ModelSpec.load(tmp_path / "spec.json").backbone == spec.backbone is not None


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        (append_operation("custom", [3], []), "'custom' takes no operands"),
        (append_operation("add", [3, 4], []), "operation 4 is invalid"),
        (append_operation("add", [3, 0], []), "operation 4 is invalid"),
        (append_operation("matmul", [3, 3], []), "'matmul' takes no operands"),
        (append_operation("slice", [3], [1, 0, 8, 0]), "operation 4 is invalid"),
        (append_operation("windows", [3], [1, 9, 1]), "'windows' takes no operands"),
        (append_operation("broadcast", [3], [1 << 30, 2, 8]), "expected 1 to 134217728 elements"),
        (append_operation("broadcast", [3], [1 << 70, 2, 8]), "operation 4 is invalid"),
        (append_operation("tensor", [], [1]), "operation 4 is invalid"),
        (append_operation("input", [], [0]), "and no other"),
        (append_operation("sum", [3], [1]), "result has the shape"),
        ({"tensor_names": ["layers.1.weight"]}, "unknown or the classifier's"),
        ({"constants": [{"shape": [4], "values": ZEROS}]}, "constant 0 is invalid"),
        ({"constants": [{"shape": [3], "values": "AAAA"}]}, "constant 0 is invalid"),
        ({"constants": [{"shape": [1 << 40], "values": ZEROS}]}, "expected 1 to"),
        ({"first_layer": {"name": "layers.0", "operand": 1}}, "other than through first_layer"),
        ({"first_layer": {"name": "layers.0", "operand": 3}}, "cannot read an operand"),
    ],
)
def test_invalid_backbone_is_refused(changes, message):
    with pytest.raises(InvalidInputError, match=message):
        parse_spec(**changes)
