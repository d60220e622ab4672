"""Random sequences of events keep the record's invariants, and the promises that follow from them."""

import random
from itertools import pairwise

import pytest

from fedmerge.rounds import lifecycle
from fedmerge.rounds.invariants import check_transition
from fedmerge.rounds.records import Federation
from fedmerge.rounds.review import version_status
from tests.rounds.test_lifecycle import DIGEST, HOUR, START_TIME, WEEK, create_federation
from tests.rounds.test_transitions import create_participations


class RoundSimulation:
    """Each ``apply_`` method returns the next record, or None if its event is impossible now."""

    def __init__(self, seed):
        self.generator = random.Random(seed)
        self.federation, self.now = create_federation(self.generator.randint(1, 5)), START_TIME
        self.acceptance_times = {}  # Of the current round, by member.
        self.last_acceptance_time = None
        self.manifests, self.exchange_times = [], []

    def run_event(self):
        self.now += self.generator.choice([1, 60, HOUR] * 10 + [2 * 86400])
        events = [
            self.apply_opening,
            self.apply_upload,
            self.apply_upload,
            self.apply_seal,
            self.apply_merge,
        ] * 8
        events += [self.apply_rejection, self.apply_cancellation, self.apply_rollback, self.apply_recovery]
        if (changed := self.generator.choice(events)()) is None:
            return
        check_transition(self.federation, changed)
        if changed.round.number != self.federation.round.number:
            self.acceptance_times, self.last_acceptance_time = {}, None
        self.federation = Federation.decode_stored(changed.model_dump_json())
        assert self.federation == changed

    def apply_opening(self):
        return lifecycle.open_round_if_allowed(self.federation, self.now)

    def apply_upload(self):
        if self.federation.round.is_open:
            self.acceptance_times[self.generator.choice(self.federation.round.members)] = self.now
            self.last_acceptance_time = self.now
            self.exchange_times.append((self.now, self.federation.round.number))

    def apply_seal(self):
        participations = create_participations(self.acceptance_times)
        if lifecycle.is_ready_to_seal(self.federation.round, participations, self.now):
            return lifecycle.seal_round(self.federation, f"seal-{self.now}", len(participations))
        return None

    def apply_rejection(self):
        if not self.acceptance_times:
            return None
        del self.acceptance_times[self.generator.choice(sorted(self.acceptance_times))]
        return lifecycle.remove_input(self.federation, f"seal-{self.now}")

    def apply_merge(self):
        federation = self.federation
        if federation.round.seal_id is None or self.now < lifecycle.get_earliest_publication_time(federation):
            return None
        fields = lifecycle.describe_participation(federation, create_participations(self.acceptance_times))
        inputs = [{"member": member, "digest": DIGEST} for member in self.acceptance_times]
        self.manifests.append(
            lifecycle.create_manifest(federation, DIGEST, self.now, inputs=inputs, **fields)
        )
        return lifecycle.publish_round(federation, self.manifests[-1], self.last_acceptance_time, self.now)

    def apply_cancellation(self):
        return lifecycle.end_round(self.federation, self.last_acceptance_time, self.now)

    def apply_rollback(self):
        federation = self.federation
        numbers = [
            n for n in federation.list_version_numbers() if federation.get_version_status(n) != "withdrawn"
        ]
        if not numbers:
            return None
        number = self.generator.choice(numbers)
        self.manifests.append(
            lifecycle.create_manifest(federation, DIGEST, self.now, restores_version=number)
        )
        restored = lifecycle.restore_version(federation, self.manifests[-1])
        ended = lifecycle.end_round(restored, self.last_acceptance_time, self.now)
        return version_status.apply_rollback(ended, self.manifests[-1].version, number)

    def apply_recovery(self):
        latest_number = self.manifests[-1].version if self.manifests else 0
        return lifecycle.skip_versions(self.federation, latest_number + self.generator.randint(1, 9))


@pytest.mark.parametrize("seed", range(20))
def test_random_events_keep_the_quorum_the_chain_and_the_weekly_limit(seed):
    simulation = RoundSimulation(seed)
    for _ in range(1500):
        simulation.run_event()
    federation, manifests = simulation.federation, simulation.manifests
    merges, limit = [item for item in manifests if item.inputs], federation.max_rounds_per_week
    assert len(merges) >= 3
    assert federation.list_version_numbers() == sorted({item.version for item in manifests})
    for earlier, later in pairwise(manifests):
        assert (later.parent_version, later.parent_digest) == (earlier.version, earlier.digest)
        assert later.round > earlier.round
    for merge in merges:
        assert len(merge.inputs) >= federation.quorum
        assert sorted([*merge.missing_members, *(item.member for item in merge.inputs)]) == list("abc")
    for earlier, later in zip(merges, merges[limit:], strict=False):
        assert (later.published_at - earlier.published_at).total_seconds() >= WEEK
    for start_time, _ in simulation.exchange_times:
        rounds = {number for time, number in simulation.exchange_times if 0 <= time - start_time < WEEK}
        assert len(rounds) <= limit
