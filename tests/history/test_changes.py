"""The seeded subset of ``python -m tests.history changes``."""

import random

import pytest

from tests.history.access_trial import run_access_trial
from tests.history.change_trial import run_pinned_base_trial
from tests.history.faults import Injector
from tests.history.local_cluster import InstrumentedCluster


@pytest.mark.timeout(1200)
def test_late_change_keeps_its_base_while_result_files_are_corrupt(tmp_path):
    with InstrumentedCluster(tmp_path / "cluster", uses_result_files=True) as cluster:
        injector = Injector(cluster, random.Random(1))
        assert run_pinned_base_trial(injector, tmp_path, "merge", "flipped_worker_results") == []
        assert any("result_file" in path.read_text() for path in cluster.control_directory.glob("*.paths"))


@pytest.mark.timeout(1200)
def test_second_admin_and_removal_survive_the_loss_of_the_metadata(injector, tmp_path):
    run_access_trial(injector, tmp_path, ["lost_metadata"])
