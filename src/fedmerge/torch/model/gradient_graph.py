"""Autograd on a member's model: leaves in place of its parameters, the graph, and backward passes."""

from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.utils.checkpoint import CheckpointError

from fedmerge.errors import InvalidInputError
from fedmerge.torch.model.memory import is_out_of_memory

_CHECKPOINT_MESSAGE = "The model uses activation checkpointing in eval mode; turn it off for create_update."


def create_leaves(tensors: Mapping[str, Tensor]) -> dict[str, Tensor]:
    """Return aliases of ``tensors`` that require a gradient, and have no hook and no ``.grad``."""
    return {
        name: (tensor.clone() if tensor.is_inference() else tensor).detach().requires_grad_()
        for name, tensor in tensors.items()
    }


def _list_nodes(output: Tensor) -> set[Any]:
    nodes: set[Any] = set()
    pending: list[Any] = [output.grad_fn]
    while pending:
        if (node := pending.pop()) is not None and node not in nodes:
            nodes.add(node)
            pending.extend(parent for parent, _ in node.next_functions)
    return nodes


def find_reached_leaves(output: Tensor, leaves: Mapping[str, Tensor]) -> set[str]:
    """Return the names of the ``leaves`` in the autograd graph of ``output``."""
    ids = {id(node.variable) for node in _list_nodes(output) if hasattr(node, "variable")}
    return {name for name, leaf in leaves.items() if id(leaf) in ids}


def refuse_reentrant_checkpoints(output: Tensor) -> None:
    """The parameters inside such a checkpoint are not in the graph, so their gradient would be 0."""
    if any(node.name() == "CheckpointFunctionBackward" for node in _list_nodes(output)):
        raise InvalidInputError("unsupported_model", _CHECKPOINT_MESSAGE)


def compute_gradients(
    logits: Tensor, leaves: Sequence[Tensor], probe: Tensor, keep_graph: bool = False
) -> Sequence[Tensor | None]:
    """Return the gradient of Σ probe⊙logits for each leaf, or None if ``logits`` does not depend on it."""
    if not logits.requires_grad:
        return [None] * len(leaves)
    try:
        return torch.autograd.grad(logits, leaves, probe, retain_graph=keep_graph, allow_unused=True)
    except CheckpointError as error:  # The recomputation runs outside the OperationMode.
        raise InvalidInputError("unsupported_model", _CHECKPOINT_MESSAGE) from error
    except RuntimeError as error:
        if is_out_of_memory(error):
            raise
        raise InvalidInputError(
            "unsupported_model", f"The backward pass of the model fails in eval mode: {error}"
        ) from error
