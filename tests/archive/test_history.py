"""The part of ``python -m tests.history.archive_trial`` that needs no root: three nodes, without a delay."""

import pytest

from tests.history.archive_trial import run_archive_trial
from tests.history.local_cluster import InstrumentedCluster


@pytest.mark.timeout(1200)
def test_loss_of_all_disks_during_an_outage_of_the_archive_breaks_no_promise(s3_server, s3_url, tmp_path):
    with InstrumentedCluster(tmp_path / "cluster") as cluster:
        violations, figures = run_archive_trial(
            cluster, s3_server, s3_url, tmp_path / "histories", seed=1, federation_count=1
        )
    assert (violations, figures["versions"]) == ([], 3)
