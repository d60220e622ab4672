import pytest

from fedmerge.cluster.etcd.process import find_etcd
from fedmerge.errors import InvalidInputError


@pytest.fixture
def executable(tmp_path, monkeypatch, version):
    path = tmp_path / "etcd"
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    return path


@pytest.mark.parametrize("version", ["3.3.25", "3.4.16", "3.5.2", "3.5.15", "3.5.31-rc.0", "3.6.0", "3.7.4"])
def test_untested_etcd_version_is_refused(executable, version):
    with pytest.raises(InvalidInputError, match=version):
        find_etcd()


@pytest.mark.parametrize("version", ["3.4.23", "3.4.30", "3.5.16", "3.5.30"])
def test_tested_series_is_accepted_from_its_oldest_tested_patch(executable):
    assert find_etcd() == str(executable)
