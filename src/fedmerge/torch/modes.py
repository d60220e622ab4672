"""Switching between training and eval mode, for modules whose ``train`` method also changes tensors.

A LoRA layer, for example, adds its adapter to its weight in eval mode. Members exchange the tensors of
training mode, whichever mode their models are in.
"""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from torch import Tensor, nn
from torch.ao.quantization import FakeQuantizeBase

from fedmerge.torch.snapshots import TensorSnapshot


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


def set_evaluation_mode(model: nn.Module, snapshots: Mapping[int, TensorSnapshot]) -> None:
    """Put ``model`` in eval mode, with the tensors of training mode. The caller restores the model.

    A module that derives tensors from its parameters in ``train`` stays in training mode, without its
    children. Otherwise its parameters would get no gradient, and could not be substituted.
    """
    if any(map(has_custom_modes, model.modules())):
        model.train()
        changed_in_training = _find_changed_tensors(model, snapshots)
        model.eval()
        changed_in_evaluation = _find_changed_tensors(model, snapshots)
        for module in dict.fromkeys((changed_in_training | changed_in_evaluation).values()):
            module.train()
            for child in module.children():
                child.eval()
        for key in changed_in_evaluation.keys() - changed_in_training.keys():
            if key in snapshots:  # Adding and subtracting an adapter rounds.
                snapshots[key].restore_values()
    else:
        model.eval()
    for module in model.modules():
        if isinstance(module, FakeQuantizeBase):  # Its observer ignores the mode.
            module.disable_observer()


def _find_changed_tensors(
    module: nn.Module, snapshots: Mapping[int, TensorSnapshot], owner: nn.Module | None = None
) -> dict[int, nn.Module]:
    """Map the id of each new or changed tensor to the innermost module with a custom ``train`` around it."""
    owner = module if has_custom_modes(module) else owner
    owners = {}
    for tensor in (*module._parameters.values(), *module._buffers.values(), *vars(module).values()):
        # Scalars and integer tensors are settings of a mode, such as a dropout rate.
        if owner is None or not (isinstance(tensor, Tensor) and tensor.is_floating_point() and tensor.ndim):
            continue
        if id(tensor) not in snapshots or snapshots[id(tensor)].has_changed():
            owners[id(tensor)] = owner
    for child in module.children():
        owners.update(_find_changed_tensors(child, snapshots, owner))
    return owners
