"""The numbers that name a grocer's products: GTINs, their compressed form UPC-E, and produce codes."""

import re
from collections.abc import Iterable

GTIN = re.compile("[0-9]{8}|[0-9]{12,14}")
PRODUCE_CODE = re.compile("[89]?[34][0-9]{3}")
"""A price look-up code of the IFPS."""


def has_check_digit(number: str) -> bool:
    """Whether ``number`` ends with its check digit, which does not depend on leading zeros."""
    return any(map(_has_gtin_check_digit, (number, _expand_upc_e(number))))


def list_gtin_keys(number: str) -> list[str]:
    """Return the digits without leading zeros, and for a UPC-E also those of its UPC-A."""
    expanded = _expand_upc_e(number)
    is_compressed = expanded != number and _has_gtin_check_digit(expanded)
    return [item.lstrip("0") for item in ([number, expanded] if is_compressed else [number])]


def index_gtins(names: Iterable[str]) -> dict[str, str]:
    """Return the GTINs among ``names``, by each of their keys."""
    return {key: name for name in filter(GTIN.fullmatch, names) for key in list_gtin_keys(name)}


def find_repeated_gtin(new_names: Iterable[str], known_names: Iterable[str]) -> tuple[str, str] | None:
    """Return a new name and an earlier one that are one GTIN in two lengths."""
    gtins = index_gtins(known_names)
    for name in filter(GTIN.fullmatch, new_names):
        for key in list_gtin_keys(name):
            if (other := gtins.setdefault(key, name)) != name:
                return name, other
    return None


def _has_gtin_check_digit(number: str) -> bool:
    return sum(map(int, number[::-2] + 3 * number[-2::-2])) % 10 == 0


def _expand_upc_e(number: str) -> str:
    """Return the UPC-A from which an 8-digit UPC-E omits zeros, and any other number unchanged."""
    if len(number) != 8 or number[0] not in "01":
        return number
    mode = int(number[6])
    if mode < 3:
        return f"{number[:3]}{mode}0000{number[3:6]}{number[7]}"
    if mode < 5:
        return f"{number[: mode + 1]}00000{number[mode + 1 : 6]}{number[7]}"
    return f"{number[:6]}0000{number[6:]}"
