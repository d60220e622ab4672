"""Updates that a release's SDK wrote still merge to the digests that the release computed from them."""

import json
import tarfile

import pytest

from tests.stored_data.write_archive import ARCHIVE_DIRECTORY
from tests.stored_data.write_merges import summarize_merge


@pytest.mark.parametrize("algorithm_version", [3])
def test_stored_merges_have_their_stored_digests(algorithm_version, tmp_path):
    with tarfile.open(ARCHIVE_DIRECTORY / f"merges-algorithm-{algorithm_version}.tar.xz") as archive:
        archive.extractall(tmp_path, **({"filter": "data"} if hasattr(tarfile, "data_filter") else {}))
    cases = json.loads((tmp_path / "cases.json").read_text())
    assert {"mean_step", "refitted_classifier"} < cases["kronecker-shared"]["expected"].keys()
    for name, case in cases.items():
        assert summarize_merge(tmp_path, case)[1] == case["expected"], name
