"""The checks and lookups of whole lists of names agree with references that take one name at a time."""

import json
import re
import unicodedata
from itertools import permutations, product

import pytest

from fedmerge.errors import InvalidInputError, LimitExceededError
from fedmerge.formats import catalog

_CHARACTERS = 'ae"\\, \n\x1f\x7f\x85\xa0\xad\xe9\u0301\u2028\u3000\ud800\ufeff\U0001f34e'
_INVALID_NAME = re.compile(r"^\s|\s$|[\x00-\x1f\x7f-\x9f\ud800-\udfff\ufeff]")
_ROW_NAMES = [
    names for count in range(4) for names in permutations(["a", "b", "\xe9", "e\u0301", None], count)
]


def assert_invalid_name(names, name):
    with pytest.raises(InvalidInputError, match=re.escape(f"holds {name!r:.80}")):
        catalog.validate_class_names(names, "The list")


@pytest.mark.parametrize("template", ["{}", "{}a", "a{}", "a{}a"])
@pytest.mark.parametrize("character", _CHARACTERS, ids=ascii)
def test_character_is_checked_at_each_position_of_a_name(template, character):
    names = ["first", name := template.format(character), "last"]
    if _INVALID_NAME.search(name):
        assert_invalid_name(names, name)
    else:
        assert catalog.decode_class_names(json.dumps(names), "The list") == tuple(names)


@pytest.mark.parametrize("name", ["", "a" * 257, 7, None, ["a"]], ids=lambda name: ascii(name)[:8])
def test_error_names_the_first_invalid_entry(name):
    assert_invalid_name(["a" * 256, name, " last"], name)


@pytest.mark.parametrize("names", [["a"], ['"a"', "\\", "a,b"], ["\xad\xe9", "\u20ac", "a\u2028\U0001f34e"]])
def test_size_limit_applies_to_the_twice_encoded_names(names):
    size = len(json.dumps(catalog.encode_class_names(names), ensure_ascii=False).encode())
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(catalog, "MAX_CATALOG_BYTES", size - 1)
        with pytest.raises(LimitExceededError, match=f" of {size} bytes "):
            catalog.validate_class_names(names, "The list")


def test_lookups_prefer_the_exact_name_to_another_normalization_form():
    for names, known_names in product(_ROW_NAMES, repeat=2):
        assert_lookups_match_reference(names, known_names)


def assert_lookups_match_reference(names, known_names):
    def find_row(name):
        if name is None:
            return -1
        if name in known_names:
            return known_names.index(name)
        forms = [n and n not in names and unicodedata.normalize("NFC", n) for n in known_names]
        return forms.index(form) if (form := unicodedata.normalize("NFC", name)) in forms else -1

    rows = list(map(find_row, names))
    assert catalog.find_rows(iter(names), known_names) == rows
    if any(name and row < 0 for name, row in zip(names, rows, strict=True)):
        with pytest.raises(InvalidInputError, match="unknown_class"):
            catalog.check_known_classes(iter(names), known_names, "The catalog")
    else:
        catalog.check_known_classes(iter(names), known_names, "The catalog")
