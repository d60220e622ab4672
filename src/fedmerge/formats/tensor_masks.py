"""A subset of a model's tensors as a hexadecimal number, in which bit i is the i-th sorted name."""

from collections.abc import Collection, Iterable


def encode_tensor_mask(selected_names: Collection[str], names: Iterable[str]) -> str | None:
    """Return None for the empty subset."""
    mask = sum(1 << index for index, name in enumerate(sorted(names)) if name in selected_names)
    return f"{mask:x}" if mask else None


def decode_tensor_mask(mask: str, names: Iterable[str]) -> list[str]:
    bits = int(mask, 16)
    return [name for index, name in enumerate(sorted(names)) if bits >> index & 1]
