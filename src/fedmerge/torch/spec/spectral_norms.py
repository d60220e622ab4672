"""Finding spectrally normalised weights, whose singular vectors the merge must recompute."""

from collections.abc import Iterator, Mapping

from torch import Tensor, nn
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.parametrize import ParametrizationList
from torch.nn.utils.spectral_norm import SpectralNorm as SpectralNormHook

from fedmerge.errors import InvalidInputError
from fedmerge.formats.spec import SpectralNorm


def list_spectral_norms(model: nn.Module, first_names: Mapping[int, str]) -> list[SpectralNorm]:
    """``first_names`` maps the id of each tensor of the state dictionary to its name."""
    return [
        SpectralNorm(
            weight=first_names[id(weight)],
            left_vector=first_names[id(left_vector)],
            right_vector=first_names[id(right_vector)],
            axis=axis % weight.ndim,
        )
        for name, module in model.named_modules()
        for weight, left_vector, right_vector, axis in _list_normalized_weights(name, module)
    ]


def _list_normalized_weights(name: str, module: nn.Module) -> Iterator[tuple[Tensor, Tensor, Tensor, int]]:
    for hook in module._forward_pre_hooks.values():
        if isinstance(hook, SpectralNormHook):
            weight, left, right = (getattr(module, f"{hook.name}_{suffix}") for suffix in ("orig", "u", "v"))
            yield weight, left, right, hook.dim
    if isinstance(module, ParametrizationList):
        for index, step in enumerate(module):
            if isinstance(step, _SpectralNorm) and hasattr(step, "_u"):  # A vector needs no power iteration.
                if index > 0:
                    raise InvalidInputError(
                        "unsupported_model",
                        f"In {name!r}, spectral_norm follows another parametrization, so the merge cannot "
                        "compute its singular vectors. Register spectral_norm first.",
                    )
                yield module.original, step._u, step._v, step.dim
