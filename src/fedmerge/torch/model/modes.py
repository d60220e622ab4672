"""Switching between training and eval mode, for modules whose ``train`` method also changes tensors.

A LoRA layer, for example, adds its adapter to its weight in eval mode. Members exchange the tensors of
training mode, whichever mode their models are in.
"""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from torch import Tensor, nn

from fedmerge.torch.model.operations import Call, OperationMode, list_tensors
from fedmerge.torch.model.snapshots import TensorSnapshot


def has_custom_modes(module: nn.Module) -> bool:
    return getattr(module.train, "__func__", None) is not nn.Module.train


@contextmanager
def use_training_mode(model: nn.Module) -> Iterator[None]:
    """Switch the modules with a custom ``train`` method from eval to training mode, and back on exit."""
    modes = {module: module.training for module in model.modules()}
    try:
        for module in modes:
            if not module.training and has_custom_modes(module):
                module.train()
        yield
    finally:
        for module, mode in modes.items():  # Parents come first, and set the mode of their children.
            if module.training != mode:
                module.train(mode)


class _WriteTracker(OperationMode):
    """Also finds writes that change no value, such as the folding of an untrained adapter."""

    def __init__(self) -> None:
        super().__init__()
        self._addresses: set[int] = set()

    def handle_call(self, call: Call) -> Any:
        result = call.run()
        is_assignment = call.name in ("setitem", "set")  # The second one is `tensor.data = ...`.
        is_in_place = call.name.endswith("_") and call.name != "requires_grad_"
        if is_in_place or (is_assignment and isinstance(call.args[-1], Tensor)):
            self._addresses.update(tensor.data_ptr() for tensor in list_tensors(call.args[:1]))
        return result

    def is_written(self, tensor: Any) -> bool:
        return tensor.data_ptr() in self._addresses


def set_evaluation_mode(model: nn.Module, snapshots: Mapping[int, TensorSnapshot]) -> None:
    """Put ``model`` in eval mode, with the tensors of training mode. The caller restores the model.

    A module that derives tensors from its parameters in ``train`` stays in training mode, without its
    children. Otherwise its parameters would get no gradient, and could not be substituted.
    """
    if not any(map(has_custom_modes, model.modules())):
        model.eval()
        return
    tracker = _WriteTracker()
    tracker.mark_sources(model.parameters())

    def find_changes(module: nn.Module, owner: nn.Module) -> Iterator[tuple[int, nn.Module]]:
        """Yield each changed parameter or derived tensor, with the innermost custom module around it."""
        owner = module if has_custom_modes(module) else owner
        for value in (*module._parameters.values(), *module._buffers.values(), *vars(module).values()):
            snapshot = snapshots.get(id(value))
            is_derived = isinstance(value, nn.Parameter) or tracker.depends_on_sources(value)
            if is_derived and (snapshot is None or snapshot.has_changed() or tracker.is_written(value)):
                yield id(value), owner
        for child in module.children():
            yield from find_changes(child, owner)

    def switch_mode(is_training: bool) -> dict[int, nn.Module]:
        with tracker:
            model.train(is_training)
        return dict(find_changes(model, model))

    training_changes, evaluation_changes = switch_mode(True), switch_mode(False)
    owners = set((training_changes | evaluation_changes).values())
    for module in model.modules():  # Parents come first, because they set the mode of their children.
        if module in owners:
            module.train()
            for child in module.children():
                child.eval()
    for key in (evaluation_changes.keys() - training_changes.keys()) & snapshots.keys():
        snapshots[key].restore_values()  # Adding and subtracting an adapter rounds.
