"""A merge that overflows publishes nothing, reports its cause, and resumes without the faulty inputs."""

from functools import partial
from itertools import combinations

import pytest

from fedmerge import Update, UploadRejectedError, create_mlp_spec, merge_updates
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.errors import InvalidInputError
from fedmerge.formats.merge_request import RequestInput
from fedmerge.node.coordinator.exclusions import find_overflowing_inputs
from tests.node.test_executor_equivalence import REQUEST
from tests.support.algorithm_2 import Algorithm2Cluster
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

KEY = "weight/layers.0.weight"


def test_overflow_keeps_the_round_sealed_until_the_operator_rejects_its_inputs(tmp_path):
    """Algorithm 3 would reject these inputs itself."""
    with Algorithm2Cluster(tmp_path / "cluster", node_count=2) as cluster:
        federation = start_federation(cluster, tmp_path, 3, spec=create_mlp_spec((6, 4), "F64"))
        operator, updates = federation.operator, [federation.create_update(seed) for seed in range(3)]
        receipts = {
            name: client.upload(Update(update.arrays | {KEY: 1e300 * update.arrays[KEY]}, 100))
            for (name, client), update in zip(federation.clients.items(), updates, strict=True)
        }

        def is_overflow_reported():
            reason = operator.get_status().delay_reason
            alert_names = [alert.name for alert in MonitoringClient(operator).get_report().alerts]
            return reason and reason.code == "merge_overflow" and "merge_failing" in alert_names

        wait_until(is_overflow_reported, "the overflow")
        assert operator.get_status().latest_version is None
        for name, receipt in receipts.items():
            operator.reject_input(name, round_number=1)
            with pytest.raises(UploadRejectedError, match="operator rejected"):
                federation.clients[name].wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        version = federation.run_round(updates)
    expected = merge_updates(federation.spec, updates, algorithm_version=2)
    assert (version.number, version.model_digest) == (1, expected.model_digest)


def test_input_that_alone_causes_an_overflow_is_rejected_if_the_others_make_a_quorum(tmp_path):
    with Algorithm2Cluster(tmp_path / "cluster", node_count=2) as cluster:
        federation = start_federation(cluster, tmp_path, 4, spec=create_mlp_spec((6, 4), "F64"), quorum=3)
        faulty, *others = (
            Update(update.arrays | {KEY: scale * update.arrays[KEY]}, 100)
            for update, scale in zip(
                map(federation.create_update, range(4)), [2e154, *[1e154] * 3], strict=True
            )
        )
        manifest = federation.run_round([*others, faulty]).manifest
    assert [(item.member, item.code) for item in manifest.rejected_uploads] == [
        ("member-03", "merge_overflow")
    ]


def test_update_whose_squares_overflow_does_not_stall_a_repeated_merge(create_federation):
    federation = create_federation(4, spec=create_mlp_spec((6, 4), "F64"), quorum=3)
    for _ in range(2):
        federation.run_round()
    base_version = federation.operator.roll_back(1).number
    faulty, *others = (federation.create_update(seed, base_version) for seed in range(4))
    faulty = Update(faulty.arrays | {KEY: 1e300 * faulty.arrays[KEY]}, 100, base_version)
    assert len(federation.run_round([*others, faulty]).manifest.inputs) == 3


@pytest.mark.anyio
@pytest.mark.parametrize("is_valid_alone", [False, True])
async def test_bisection_finds_exactly_the_overflowing_inputs_while_the_others_make_a_quorum(is_valid_alone):
    fields = {"digest": "0" * 64, "spec_digest": "0" * 64, "base_version": 0, "base_digest": None}
    inputs = tuple(RequestInput(member=f"member-{index}", **fields) for index in range(7))
    request = REQUEST.model_copy(update={"inputs": inputs})

    async def run_merge(faulty, trial):
        if set(faulty) & set(trial.inputs) and not (is_valid_alone and len(trial.inputs) == 1):
            raise InvalidInputError("merge_overflow", "A value is infinite.")

    for count in (1, 3) if is_valid_alone else (1, 2, 3):
        for faulty in combinations(inputs, count):
            found = await find_overflowing_inputs(request, 5, partial(run_merge, faulty))
            assert set(found) == (set(faulty) if count < 3 else set())
