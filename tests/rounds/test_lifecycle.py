import random

import pytest

from fedmerge import UploadRejectedError
from fedmerge.errors import ConflictError
from fedmerge.formats.settings import MergeSettings
from fedmerge.node.clock import ClusterClock
from fedmerge.rounds import lifecycle
from fedmerge.rounds.records import Federation, Participation, Round, UploadReference

HOUR, WEEK, START_TIME = 3600, 7 * 86400, 1.8e9
DIGEST = "0" * 64


def create_federation(max_rounds_per_week=4):
    federation = Federation(
        name="f",
        creation_digest=DIGEST,
        spec_digest=DIGEST,
        settings=MergeSettings(),
        max_rounds_per_week=max_rounds_per_week,
        members=("a", "b", "c"),
        quorum=2,
        deadline_seconds=HOUR,
        round=Round(number=1),
    )
    return lifecycle.open_round_if_allowed(federation, START_TIME)


def publish_round(federation, now):
    fields = {"inputs": [{"member": name, "digest": DIGEST} for name in "ab"]}
    return lifecycle.publish_round(
        federation, lifecycle.create_manifest(federation, DIGEST, now, **fields), now, now
    )


@pytest.mark.parametrize(
    ("accepted_count", "elapsed_seconds", "is_ready"),
    [(3, 0, True), (2, HOUR - 1, False), (2, HOUR, True), (1, 100 * HOUR, False)],
)
def test_round_seals_when_complete_or_at_the_deadline_with_its_quorum(
    accepted_count, elapsed_seconds, is_ready
):
    reference = UploadReference(upload_id="u", digest=DIGEST)
    participations = [Participation(member=name, accepted=reference) for name in "abc"[:accepted_count]]
    assert (
        lifecycle.is_ready_to_seal(create_federation().round, participations, START_TIME + elapsed_seconds)
        is is_ready
    )


def test_rejected_input_voids_the_seal_and_reopens_the_round_only_below_quorum():
    sealed = lifecycle.seal_round(create_federation(), "first", 3)
    with pytest.raises(ConflictError, match="sealed"):
        lifecycle.check_round_open(sealed)

    resealed = lifecycle.remove_input(sealed, "second")
    reopened = lifecycle.remove_input(resealed, "third")

    assert resealed.round.seal_id == "second"
    assert reopened.round.is_open and reopened.open_times == sealed.open_times


@pytest.mark.parametrize("seed", range(30))
def test_no_real_week_has_too_many_openings_or_publications_with_skewed_clocks(seed):
    generator = random.Random(seed)
    limit = generator.randint(1, 5)
    federation, real_time = create_federation(limit), START_TIME
    open_times, publication_times = [START_TIME], []
    while len(publication_times) < 25:
        real_time += generator.choice([1, 600, HOUR] * 20 + [3 * 86400])
        now, previous = real_time + generator.choice([-HOUR, 0, HOUR]), federation.round
        if previous.is_scheduled:
            federation = lifecycle.open_round_if_allowed(federation, now)
        elif generator.random() < 0.1:
            federation = lifecycle.schedule_next_round(federation, now)
        elif previous.is_open:
            federation = lifecycle.seal_round(federation, "seal", 2)
        elif now >= lifecycle.get_earliest_publication_time(federation):
            federation = publish_round(federation, now)
            publication_times.append(real_time)
        if federation.round.is_open and federation.round != previous:
            open_times.append(real_time)

    for times in (open_times, publication_times):
        assert all(later - earlier >= WEEK for earlier, later in zip(times, times[limit:], strict=False))
    assert len(federation.open_times) <= 2 * limit


class SimulatedHost:
    def __init__(self):
        self.elapsed_seconds, self.wall_offset = 0.0, 0.0
        self.clock = ClusterClock(
            lambda: START_TIME + self.elapsed_seconds + self.wall_offset, lambda: self.elapsed_seconds
        )


def test_cluster_clock_continues_the_coordinators_time_and_converges_to_the_wall_clock():
    host = SimulatedHost()
    host.clock.set_time(START_TIME - HOUR)
    host.elapsed_seconds = 10
    assert host.clock.get_time() - START_TIME == pytest.approx(10.1 - HOUR)
    host.elapsed_seconds = WEEK
    assert host.clock.get_time() == START_TIME + WEEK


def test_cluster_clock_ignores_a_wall_clock_step_within_the_skew_and_takes_a_larger_one():
    host = SimulatedHost()
    host.wall_offset = HOUR
    assert host.clock.get_time() == START_TIME
    host.wall_offset = WEEK
    assert host.clock.get_time() == START_TIME + WEEK


@pytest.mark.parametrize(("elapsed_days", "oldest"), [(6.9, 0), (7.1, 1), (9.1, 2), (11.1, 2), (400, 2)])
def test_base_is_accepted_for_a_week_after_it_stopped_being_the_latest(elapsed_days, oldest):
    federation = create_federation()
    for day in (0, 2, 4):
        now = START_TIME + day * 24 * HOUR
        federation = publish_round(lifecycle.seal_round(federation, "seal", 2), now)
    now = START_TIME + elapsed_days * 24 * HOUR
    for base_version in range(oldest, 4):
        lifecycle.check_base_version(federation, base_version, now)
    with pytest.raises(UploadRejectedError, match=f"older than {oldest}"):
        lifecycle.check_base_version(federation, oldest - 1, now)
