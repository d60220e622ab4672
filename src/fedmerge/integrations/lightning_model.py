"""Selects the member's model among the submodules of a ``LightningModule``."""

from collections.abc import Collection

from torch import nn

from fedmerge.errors import InvalidInputError
from fedmerge.torch.model.loss_buffers import list_loss_buffers


def list_model_names(module: nn.Module, tensor_names: Collection[str]) -> list[str]:
    """Return the submodules that fit the spec equally well; the first is the likeliest to be trained.

    An EMA or a teacher is frozen or in eval mode. Without a match, ``Member`` reports the differing tensors.
    """

    def compute_fit(name: str, item: nn.Module) -> tuple[bool, ...]:
        loss_names = list_loss_buffers(item).keys()
        own_names, names = item.state_dict().keys() - loss_names, set(tensor_names) - loss_names
        is_trained = any(parameter.requires_grad for parameter in item.parameters())
        # transformers 5 has renamed tensors, so only their number may match.
        is_complete = len(own_names) == len(names)
        return own_names == names, is_complete and is_trained, is_complete and bool(name)

    fits = {name: compute_fit(name, item) for name, item in module.named_modules()}
    if not any(best_fit := max(fits.values())):
        return [""]
    names = [name for name, fit in fits.items() if fit == best_fit]
    return sorted(names, key=lambda name: not module.get_submodule(name).training)


def has_gradient(module: nn.Module) -> bool:
    return any(parameter.grad is not None for parameter in module.parameters())


def refuse_other_model(selected_name: str, trained_name: str) -> None:
    raise InvalidInputError(
        "unsupported_model",
        f"The submodules {selected_name!r} and {trained_name!r} both have the spec's tensors. The round has "
        f"loaded the version into {selected_name!r}, but the script trains {trained_name!r}. Call "
        f"requires_grad_(False) on {selected_name!r}, or pass MemberCallback a Member of the trained one.",
    )
