"""The part of ``python -m tests.history zones`` that needs no root: five nodes, without a delay."""

import random

import pytest

from tests.history.faults import Injector
from tests.history.local_cluster import InstrumentedCluster
from tests.history.trials import Campaign
from tests.history.zone_trials import LargeModel, run_destruction_trial


@pytest.mark.timeout(1200)
def test_destroyed_zone_of_two_voters_breaks_no_promise(tmp_path):
    with InstrumentedCluster(tmp_path / "cluster", 5, zones="aabbc", replica_count=2) as cluster:
        campaign = Campaign(cluster.operator_config_path, tmp_path / "histories", seed=1)
        injector, model = Injector(cluster, random.Random(1)), LargeModel(cluster, tmp_path)
        run_destruction_trial(campaign, injector, model, lambda: cluster.list_zone_nodes("a"))
        assert campaign.check_histories() == []
