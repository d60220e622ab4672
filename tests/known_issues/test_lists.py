"""The lists of known issues cite only tests that exist."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
STATUS_PAGE = "journal/bugs/bug-status.md"


def list_citations(page):
    """Return the path and the function name, or "", of each test that ``page`` cites."""
    return set(re.findall(r"\b(tests/[\w/]*(?:\.py)?)(?:::(\w+))?", (ROOT / page).read_text()))


def is_defined(path, name):
    return path.exists() and (not name or re.search(rf"^(async )?def {name}\(", path.read_text(), re.M))


@pytest.mark.parametrize("page", ["README.md", "docs/known-issues.md", STATUS_PAGE])
def test_every_cited_test_exists(page):
    assert sorted(item for item in list_citations(page) if not is_defined(ROOT / item[0], item[1])) == []
