"""Runs one scenario, and returns its history."""

import traceback
from contextlib import closing, contextmanager
from dataclasses import asdict

from tests.history.local_cluster import InstrumentedCluster
from tests.history.record import OPERATOR, History
from tests.scenario.audit import audit_federation, delete_federation
from tests.scenario.environments import SimulatedEnvironment
from tests.scenario.federation import Federation
from tests.scenario.plan import ZONES
from tests.scenario.recording import EventFile
from tests.scenario.reference import ReferenceChain
from tests.scenario.rounds import RoundRunner


@contextmanager
def start_environment(plan, directory, node_count=3):
    # With one thread per core, the idle spinning of Go's scheduler takes most of etcd's CPU time.
    zones = ZONES if plan.has_zones else ()
    with InstrumentedCluster(directory / "cluster", node_count, {"GOMAXPROCS": "1"}, zones=zones) as cluster:
        yield SimulatedEnvironment(cluster, plan.create_generator("faults"))


def run_scenario(plan, environment, directory):
    """An exception ends the scenario and becomes an event."""
    history = History(asdict(plan) | {"max_rounds_per_week": environment.max_rounds_per_week})
    with closing(Federation(plan, environment, history, directory)) as federation:
        with _record_exception(history):
            federation.create()
            for fault in plan.draw_round(0).faults.values():
                environment.prepare_fault(fault)
            for round_index in range(plan.round_count):
                RoundRunner(federation, round_index).run_round()
        for path in directory.glob("members/*/events.jsonl"):
            history.events += EventFile(path)
        history.events.sort(key=lambda event: event.end)
        if not history.list_answers("abort_scenario"):
            with _record_exception(history):
                audit_federation(federation)
                ReferenceChain(federation).record_versions()
                delete_federation(federation)
    return history


@contextmanager
def _record_exception(history):
    try:
        yield
    except Exception:
        history.record_fact(OPERATOR, "abort_scenario", traceback.format_exc())
