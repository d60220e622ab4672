"""The part of ``python -m tests.history zones`` that needs no root: five nodes, without a delay."""

import random

import pytest

from tests.history.confirmed_changes import ConfirmedChanges
from tests.history.faults import Injector
from tests.history.local_cluster import InstrumentedCluster
from tests.history.trials import Campaign
from tests.history.zone_trials import LargeModel, run_absence_trial, run_destruction_trial
from tests.support.federations import start_federation


@pytest.mark.timeout(1200)
def test_destroyed_zone_of_two_voters_breaks_no_promise(tmp_path):
    with InstrumentedCluster(tmp_path / "cluster", 5, zones="aabbc", replica_count=2) as cluster:
        campaign = Campaign(cluster.operator_config_path, tmp_path / "histories", seed=1)
        injector, model = Injector(cluster, random.Random(1)), LargeModel(cluster, tmp_path)
        changes = ConfirmedChanges(cluster, tmp_path, 10)
        run_destruction_trial(campaign, injector, model, changes, lambda: cluster.list_zone_nodes("a"))
        assert campaign.check_histories() == []


@pytest.mark.timeout(1200)
def test_zone_that_returns_revives_nothing(tmp_path):
    with InstrumentedCluster(tmp_path / "cluster", 3, zones="abc") as cluster:
        changes, federation = ConfirmedChanges(cluster, tmp_path, 10), start_federation(cluster, tmp_path)
        injector = Injector(cluster, random.Random(1))
        run_absence_trial(injector, changes, "a", lambda: federation.run_round().number, round_count=1)
