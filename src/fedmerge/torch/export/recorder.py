"""Records the ATen operators of one forward pass as a graph."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch._decomp import decomposition_table
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_map_only

from fedmerge.torch.export.graph import ExportError, Graph, Node
from fedmerge.torch.export.rules import RULES
from fedmerge.torch.export.views import View
from fedmerge.torch.model.operations import list_tensors


class _Entry(NamedTuple):
    """``tensor`` is kept alive, so that its id is not reused. A secondary output has no ``view``."""

    tensor: Tensor
    view: View | None


def _get_address(tensor: Tensor) -> int:
    return int(tensor.untyped_storage().data_ptr())


def _keeps_elements(tensor: Tensor, shape: list[int], strides: list[int], offset: int | None = None) -> bool:
    """Return whether ``as_strided`` changes only the strides of axes of length 1, as for channels_last."""
    return (offset, tuple(shape)) == (None, tensor.shape) and all(
        length == 1 or old == new for length, old, new in zip(shape, tensor.stride(), strides, strict=True)
    )


class GraphRecorder(TorchDispatchMode):
    """A tensor that depends on neither ``inputs`` nor the state dictionary ``tensors`` becomes a constant."""

    def __init__(self, inputs: Tensor, tensors: Mapping[str, Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.graph = Graph(tuple(inputs.shape))
        self.scalars: dict[Node, float] = {}
        self._entries: dict[int, _Entry] = {}
        self._addresses: set[int] = set()
        self._set_node(inputs, self.graph.nodes[0])
        for name, tensor in tensors.items():
            self._set_node(tensor, self.graph.add_tensor(name, tuple(tensor.shape)))

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        """Nothing is compiled in an isolated model, and importing the compiler takes a second."""
        return False

    def _set_node(self, tensor: Tensor, node: Node | None, source: Tensor | None = None) -> None:
        """``source`` is the tensor of which ``tensor`` is a view."""
        create_view = View.create_storage if source is None else self._get_view(source).derive_view
        self._entries[id(tensor)] = _Entry(tensor, None if node is None else create_view(node))
        self._addresses.add(_get_address(tensor))
        if node and tensor.numel() == 1:
            self.scalars[node] = float(tensor.item())

    def _is_recorded(self, tensor: Tensor) -> bool:
        return bool(tensor.numel()) and _get_address(tensor) in self._addresses

    def _get_view(self, tensor: Tensor) -> View:
        if (entry := self._entries.get(id(tensor))) is None:
            raise ExportError("it assigns to a part of a constant tensor, or reads a tensor's data attribute")
        if entry.view is None:
            raise ExportError("it reads a secondary output of an operator, such as the indices of a maximum")
        return entry.view

    def get_node(self, tensor: Tensor) -> Node:
        if not self._is_recorded(tensor):
            return self.graph.add_constant(tensor.detach().float().cpu().numpy())
        return self._get_view(tensor).read_node()

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs, name = kwargs or {}, func.overloadpacket.__name__
        tensors = list_tensors((*args, *kwargs.values()))
        reads_only_shapes = name.startswith("new_") or name.endswith("_like")
        if reads_only_shapes or not any(map(self._is_recorded, tensors)):
            return func(*args, **kwargs)
        if name in ("as_strided", "as_strided_") and _keeps_elements(*args):
            name = "alias"
        rule = RULES.get(name.removesuffix("_"))
        if rule is None:
            try:
                with self:
                    if (
                        result := decomposition_table.get(func, func.decompose)(*args, **kwargs)
                    ) is not NotImplemented:
                        return result
            except ExportError as error:
                raise ExportError(f"it calls {func}, for which {error}") from None
        selects_by_mask = name == "index" and any(tensor.dtype == torch.bool for tensor in tensors[1:])
        if rule is None or selects_by_mask or "out" in kwargs:
            raise ExportError(f"it calls {func}")
        parameters = func._schema.arguments[len(args) :]
        arguments = tree_map_only(
            Tensor,
            lambda tensor: self.get_node(tensor) if tensor.numel() else None,
            [*args, *(kwargs.get(parameter.name, parameter.default_value) for parameter in parameters)],
        )
        result = func(*args, **kwargs)
        outputs = list_tensors([result])
        if outputs[0].numel():
            nodes = rule(tuple(outputs[0].shape), *arguments)
            nodes = [nodes] if isinstance(nodes, Node) else nodes
            is_assignment = func._schema.is_mutable and torch.Tag.inplace_view not in func.tags
            for index, output in enumerate(outputs):
                node = nodes[index].reshape(*output.shape) if index < len(nodes) else None
                if not self._is_recorded(output):
                    self._set_node(output, node)
                elif node and is_assignment:
                    self._get_view(output).write_node(node)
                    if output.numel() == 1:
                        self.scalars[node] = float(output.item())
                else:
                    self._set_node(output, node, tensors[0])
        return result
