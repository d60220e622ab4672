"""Updates that a release's SDK wrote still merge to the digests that the release computed from them."""

import json
import tarfile
from pathlib import Path

import pytest

from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from tests.stored_data.merge_cases import list_changed_cases
from tests.support.cpu_targets import run_on_other_target


def extract_cases(algorithm_version, directory):
    path = Path(__file__).with_name("archives") / f"merges-algorithm-{algorithm_version}.tar.xz"
    with tarfile.open(path) as archive:
        archive.extractall(directory, **({"filter": "data"} if hasattr(tarfile, "data_filter") else {}))
    return json.loads((directory / "cases.json").read_text())


UNRELEASED = pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="Algorithm 5 is not pinned yet.")


@pytest.mark.parametrize(
    "algorithm_version",
    [pytest.param(v, marks=[UNRELEASED] * (v == 5)) for v in range(3, NEWEST_ALGORITHM_VERSION + 1)],
)
def test_stored_merges_have_their_stored_digests(algorithm_version, tmp_path):
    cases = extract_cases(algorithm_version, tmp_path)
    assert {"mean_step", "refitted_classifier"} < cases["kronecker-shared"]["expected"].keys()
    assert list_changed_cases(tmp_path) == []


def test_other_cpu_target_gives_the_stored_digests_of_algorithm_4(tmp_path):
    extract_cases(4, tmp_path)
    assert run_on_other_target(list_changed_cases, [str(tmp_path)]) == [[]]
