"""Updates that a release's SDK wrote still merge to the digests that the release computed from them."""

import json
import tarfile
from pathlib import Path

import pytest

from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from tests.stored_data.merge_cases import list_changed_cases
from tests.support.cpu_targets import run_on_other_target

ALGORITHM_5_DIGESTS_PATH = Path(__file__).with_name("merges-algorithm-5.json")


def extract_cases(algorithm_version, directory):
    """Algorithm 5 has no archive. It merges the files of algorithm 4, and has its own expected digests."""
    archive_version = 4 if algorithm_version == 5 else algorithm_version
    path = Path(__file__).with_name("archives") / f"merges-algorithm-{archive_version}.tar.xz"
    with tarfile.open(path) as archive:
        archive.extractall(directory, **({"filter": "data"} if hasattr(tarfile, "data_filter") else {}))
    cases = json.loads((directory / "cases.json").read_text())
    if algorithm_version == 5:
        summaries = json.loads(ALGORITHM_5_DIGESTS_PATH.read_text())
        for name, case in cases.items():
            case.update(algorithm_version=5, expected=summaries[name])
        (directory / "cases.json").write_text(json.dumps(cases))
    return cases


@pytest.mark.parametrize("algorithm_version", range(3, NEWEST_ALGORITHM_VERSION + 1))
def test_stored_merges_have_their_stored_digests(algorithm_version, tmp_path):
    cases = extract_cases(algorithm_version, tmp_path)
    assert {"mean_step", "refitted_classifier"} < cases["kronecker-shared"]["expected"].keys()
    assert list_changed_cases(tmp_path) == []


def test_other_cpu_target_gives_the_stored_digests_of_algorithm_4(tmp_path):
    extract_cases(4, tmp_path)
    assert run_on_other_target(list_changed_cases, [str(tmp_path)]) == [[]]


def test_other_cpu_target_gives_the_stored_digests_of_algorithm_5(tmp_path):
    extract_cases(5, tmp_path)
    assert run_on_other_target(list_changed_cases, [str(tmp_path)]) == [[]]
