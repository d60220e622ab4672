from concurrent.futures import ThreadPoolExecutor

import pytest

from fedmerge import merge_updates
from fedmerge.errors import UploadRejectedError
from tests.api.federation import SPEC, Federation, create_update, get_error
from tests.support.waiting import wait_until


def wait_for_coordinator(federation, other_than=None):
    wait_until(
        lambda: federation.operator.get_cluster_status().coordinator not in (None, other_than),
        "a coordinator",
    )
    return federation.operator.get_cluster_status().coordinator


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_round_publishes_all_uploads_once_after_the_coordinator_is_killed(start_cluster, tmp_path, metadata):
    cluster = start_cluster(metadata=metadata)
    names = [f"m{index:02}" for index in range(60)]
    federation = Federation(cluster, tmp_path, members=names, quorum=30)
    receipts = federation.upload(names[:41])

    cluster.kill(wait_for_coordinator(federation))
    receipts |= federation.upload(names[41:], seed=41)
    version = federation.members["m00"].wait_for_version(receipts["m00"], timeout=300)

    assert {item.member: item.digest for item in version.manifest.inputs} == {
        name: receipt.digest for name, receipt in receipts.items()
    }
    assert (
        version.model_digest == merge_updates(SPEC, [create_update(seed) for seed in range(60)]).model_digest
    )
    assert federation.upload(names) == receipts
    status = federation.operator.get_status()
    assert (status.round, status.latest_version, status.accepted_members) == (2, 1, ())


def test_paused_coordinator_publishes_nothing_for_a_round_that_was_cancelled_meanwhile(
    start_cluster, tmp_path
):
    cluster = start_cluster()
    federation = Federation(cluster, tmp_path)
    paused = wait_for_coordinator(federation)
    federation.upload("ab")
    cluster.pause(paused)
    wait_for_coordinator(federation, other_than=paused)
    federation.operator.cancel_round(round_number=1)
    version = federation.publish_round(seed=10)
    cluster.resume(paused)

    assert (version.number, version.manifest.round) == (1, 2)
    assert federation.publish_round(seed=20).manifest.parent_digest == version.manifest.digest


def test_stopping_node_finishes_a_transfer_ends_long_polls_and_hands_over_the_lease(start_cluster, tmp_path):
    cluster = start_cluster()
    federation = Federation(cluster, tmp_path)
    name = wait_for_coordinator(federation)
    node, descriptor = list(cluster.nodes).index(name), create_update(0).describe().model_dump_json().encode()
    assert federation.send("get_readiness", node=node).status == 200

    with ThreadPoolExecutor(1) as pool:
        long_poll = pool.submit(federation.send, "get_latest_version", "b", query="?wait=60", node=node)

        def send_body_across_the_stop():
            yield descriptor[:10]
            assert federation.send("get_status", "a", node=node).status == 200
            cluster.nodes[name].request_stop()
            assert get_error(long_poll.result()) == (503, "node_stopping")
            assert get_error(federation.send("get_readiness", node=node)) == (503, "node_stopping")
            yield descriptor[10:]

        assert federation.send("start_upload", "a", send_body_across_the_stop(), node=node).status == 200

    wait_until(lambda: cluster.nodes[name].exit_code is not None, "the node to exit")
    assert cluster.nodes[name].exit_code == 0
    assert federation.publish_round().number == 1


def test_unreachable_input_delays_the_round_until_its_nodes_are_declared_lost(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    federation = Federation(cluster, tmp_path, quorum=3)
    holders, others = list(cluster.nodes)[2:], list(cluster.nodes)[:2]
    cluster.kill(*others)
    receipt = federation.upload("a")["a"]
    cluster.kill(*holders)
    cluster.restart(*others)
    federation.upload("bc", seed=1)

    wait_until(lambda: federation.operator.get_status().delay_reason, "the merge to report the input")
    status = federation.operator.get_status()
    assert (status.state, status.delay_reason.code) == ("sealed", "chunk_unavailable")
    assert receipt.upload_id not in federation.members["b"].get_status().delay_reason.message
    for name in holders:
        assert (
            federation.send("change_node_state", body={"state": "lost"}, parameters={"node": name}).status
            == 204
        )

    with pytest.raises(UploadRejectedError) as rejection:
        federation.members["a"].wait_for_version(receipt, timeout=300)
    assert rejection.value.code == "input_lost"
    assert federation.operator.get_status().state == "open"
    version = federation.members["a"].wait_for_version(federation.upload("a")["a"], timeout=300)
    assert (
        version.model_digest == merge_updates(SPEC, [create_update(seed) for seed in range(3)]).model_digest
    )
