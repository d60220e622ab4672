"""A trial runs one federation per phase, holds each in its phase, and injects one fault into all four."""

import itertools
import multiprocessing
import secrets
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from tests.history.audit import audit_federation
from tests.history.checker import check_history
from tests.history.faults import ALL_FAULTS, DURATION_SECONDS, FAULTS
from tests.history.holds import HOLD_ROUND, PHASES, Hold
from tests.history.load import FederationLoad
from tests.history.workload import LONG_DEADLINE_SECONDS, FederationSettings
from tests.support.federations import IMPORTANCE_KINDS
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

_LANE_COUNT = 3
_ROUNDS_PER_RANDOM_FEDERATION = 5


class Campaign:
    """Creates federations on one cluster, and checks all of them at the end, after the last fault."""

    def __init__(self, operator_config_path, directory, seed, width=FederationSettings.width):
        self.directory = directory
        self.loads = []
        self._operator_config_path = operator_config_path
        self._seeds = itertools.count(seed * 1000)
        self._width = width
        self._run_id = secrets.token_hex(2)
        directory.mkdir(parents=True, exist_ok=True)

    def create_load(self, name, hold=None, seed=None, **overrides):
        """The importance kind and the length of the deadline follow from the seed."""
        seed = next(self._seeds) if seed is None else seed
        options = {"importance": IMPORTANCE_KINDS[seed % 2], "width": self._width}
        # After a short deadline, an upload that missed the previous round could end a held burst.
        if seed % 3 == 2 or (hold and hold.phase == "burst"):
            options["deadline_seconds"] = LONG_DEADLINE_SECONDS
        settings = FederationSettings(
            hold.federation if hold else f"{self._run_id}-{name}-{seed}", seed, **options | overrides
        )
        self.loads.append(load := FederationLoad(settings, self._operator_config_path, self.directory, hold))
        return load

    def create_trial(self, fault, release_time, control_directory):
        """Each trial skips one seed, so that a phase alternates between the importance kinds."""
        prefix = f"{self._run_id}-{fault}-{next(self._seeds)}"
        holds = [Hold.create(prefix, phase, release_time, control_directory) for phase in PHASES]
        return [self.create_load(fault, hold) for hold in holds]

    def create_overdue_burst(self, burst_load):
        """Return a load like ``burst_load`` whose deadline passes while its uploads are held."""
        seed, hold = burst_load.settings.seed, burst_load.hold
        hold = Hold.create(
            f"{self._run_id}-overdue-{seed}", "burst", hold.release_time, hold.control_directory
        )
        return self.create_load("overdue", hold, seed, deadline_seconds=FederationSettings.deadline_seconds)

    def check_histories(self, process_count=2):
        """Audit every federation, save its history, and return all violations."""
        audit, violations = partial(audit_federation, self._operator_config_path), []
        with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
            histories = pool.map(audit, [load.history for load in self.loads])
            for load, history in zip(self.loads, histories, strict=True):
                load.history = history
                history.save(self.directory / f"{load.settings.name}.json.gz")
                violations += check_history(history)
        return violations


def sleep_until(wall_time):
    time.sleep(max(wall_time - time.time(), 0))


@contextmanager
def run_loads(loads):
    """Run ``loads`` in the background, and wait for their last rounds on exit."""
    with ThreadPoolExecutor(len(loads)) as pool:
        futures = [pool.submit(load.run_rounds) for load in loads]
        try:
            yield
        except BaseException:
            for load in loads:
                load.stop()
            raise
    for future in futures:
        future.result()


def run_local_trial(campaign, injector, fault, inject_fault=None):
    release_time = time.time() + 3 * DEFAULT_TIMEOUT_SECONDS
    phase_loads = campaign.create_trial(fault, release_time, injector.cluster.control_directory)
    overdue_load = campaign.create_overdue_burst(phase_loads[PHASES.index("burst")])
    injector.loads = loads = [*phase_loads, overdue_load]
    if fault == "restored_disk":
        injector.copy_disks()
    with run_loads(loads):
        try:
            wait_until(
                lambda: all(load.hold.is_entered() for load in phase_loads), "each phase to be reached"
            )
            wait_until(
                lambda: overdue_load.hold.is_entered() or overdue_load.round_number > HOLD_ROUND,
                "the overdue burst to be held, or to end with uploads that missed the previous round",
            )
            with (inject_fault or ALL_FAULTS[fault])(injector):
                if fault == "pause_and_reopen":  # The stale transactions must find the rounds reopened.
                    time.sleep(DURATION_SECONDS)
                    _release_holds(loads)
                else:
                    _release_holds(loads)
                    time.sleep(DURATION_SECONDS)
                    wait_until(
                        lambda: all(load.round_number > HOLD_ROUND for load in loads),
                        f"the held rounds to be published while {fault} lasts",
                    )
        finally:
            _release_holds(loads)
    injector.wait_for_recovery()


def _release_holds(loads):
    for load in loads:
        load.hold.release()


@contextmanager
def run_continuous_load(campaign):
    """Run federations one after another in a few parallel lanes. Yield a function that counts the rounds."""
    stop_requested = threading.Event()

    def run_lane():
        while not stop_requested.is_set():
            campaign.create_load("random", round_count=_ROUNDS_PER_RANDOM_FEDERATION).run_rounds()

    with ThreadPoolExecutor(_LANE_COUNT) as pool:
        futures = [pool.submit(run_lane) for _ in range(_LANE_COUNT)]

        def count_rounds():
            for future in futures:
                if future.done():
                    future.result()
            return sum(max(load.round_number - 1, 0) for load in campaign.loads)

        try:
            yield count_rounds
        finally:
            stop_requested.set()
    count_rounds()


def run_local_random_faults(campaign, injector, round_count):
    """Return the names of the injected faults."""
    generator, faults = injector.generator, []
    injector.copy_disks()
    with run_continuous_load(campaign) as count_rounds:
        while count_rounds() < round_count:
            time.sleep(generator.uniform(0.5, 3))
            faults.append(generator.choice(sorted(FAULTS.keys() - {"none"})))
            injector.loads = [load for load in campaign.loads if load.round_number and not load.is_stopped]
            with FAULTS[faults[-1]](injector):
                time.sleep(generator.uniform(0, DURATION_SECONDS))
            injector.wait_for_recovery()
    return faults
