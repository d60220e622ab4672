"""The weights of a costly backbone as its passes use them: large matrices in int16, the rest in float32."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.components import list_components
from fedmerge.merge.graph import Arrays
from fedmerge.merge.reference.interpreter import Interpreter, compute_static_values, find_ancestors
from fedmerge.merge.reference.packed_matrices import PackedMatrix

# For a smaller matrix, quantising the left operand takes as long as the product saves.
_MIN_DEPTH, _MIN_COLUMN_COUNT = 256, 128


class WeightPacker:
    """``groups`` partitions the backbone's tensors, so that each matrix is packed where it was merged."""

    def __init__(self, spec: ModelSpec) -> None:
        assert spec.backbone is not None
        self._backbone = backbone = spec.backbone
        shapes, dependents = backbone.infer_shapes(spec.backbone_shapes), backbone.find_dependents(0)
        right_operands, other_operands = set[int](), set[int]()
        for operator, operands, _ in map(backbone.operations.__getitem__, dependents):
            right_operands.update(operands[1:] if operator == "matmul" else ())
            other_operands.update(operands[:1] if operator == "matmul" else operands)
        self._matrix_indices: defaultdict[str, list[int]] = defaultdict(list)
        for index in sorted(right_operands - other_operands - dependents):
            names, shape = self._list_tensor_names([index]), shapes[index]
            if (
                len(names) == 1
                and len(shape) == 2
                and shape[0] >= _MIN_DEPTH
                and shape[1] >= _MIN_COLUMN_COUNT
            ):
                self._matrix_indices[names[0]].append(index)
        self._indices = [index for indices in self._matrix_indices.values() for index in indices]
        unpacked = (right_operands | other_operands).difference(dependents, self._indices)
        self._float_names = frozenset(self._list_tensor_names(unpacked))
        remaining = dict.fromkeys(backbone.tensor_names)
        self.groups: list[list[str]] = []
        for component in list_components(spec):
            if not self._matrix_indices.keys().isdisjoint(component.tensor_names):
                self.groups.append([name for name in component.tensor_names if name in remaining])
                for name in self.groups[-1]:
                    del remaining[name]
        self.groups += [list(remaining)] if remaining else []

    def pack_tensors(self, names: Iterable[str], read_tensor: Callable[[str], Array]) -> Arrays:
        """Return the part of ``create_interpreter``'s arrays that depends on the tensors ``names``."""
        arrays = {}
        for name in names:
            tensor = read_tensor(name)
            if name in self._float_names:
                arrays[WEIGHT_PREFIX + name] = tensor.astype(np.float32)
            indices = self._matrix_indices.get(name, ())
            for index, matrix in compute_static_values(
                self._backbone, {name: tensor}.__getitem__, indices
            ).items():
                fields = PackedMatrix.from_matrix(matrix)._asdict()
                arrays |= {f"{index}/{field}": array for field, array in fields.items()}
        return arrays

    def create_interpreter(self, arrays: Arrays, source: int) -> Interpreter:
        matrices = {
            index: PackedMatrix(*(arrays[f"{index}/{field}"] for field in PackedMatrix._fields))
            for index in self._indices
        }
        return Interpreter(self._backbone, lambda name: arrays[WEIGHT_PREFIX + name], source, matrices)

    def _list_tensor_names(self, indices: Collection[int]) -> list[str]:
        """Return the tensors that the operations ``indices`` need."""
        operations = map(self._backbone.operations.__getitem__, find_ancestors(self._backbone, indices))
        return [self._backbone.tensor_names[item[2][0]] for item in operations if item[0] == "tensor"]
