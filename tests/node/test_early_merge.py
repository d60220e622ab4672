"""A merge starts once its last uploads have begun, and counts only if the seal has exactly its inputs."""

import psutil
import pytest

from fedmerge import create_mlp_spec, merge_updates
from fedmerge.cluster.local import LocalCluster
from fedmerge.formats.tensor_file import write_model_file
from tests.api.federation import Federation, create_tensors, create_update
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

SPEC = create_mlp_spec([8000, 128, 64, 10])
BASE_MODEL = create_tensors(99, SPEC)


def create_member_update(seed):
    tensors = {name: BASE_MODEL[name] + array / 100 for name, array in create_tensors(seed, SPEC).items()}
    return create_update(seed, tensors=tensors)


def read_logs(cluster):
    return "".join(node.log_path.read_text() for node in cluster.nodes.values())


def list_task_processes(node):
    """Return the processes below the node's fork server."""
    servers = psutil.Process(node.pid).children()
    return [process for server in servers for process in server.children(recursive=True)]


class EarlyRound:
    """Members ``a`` and ``b`` have their receipts, and ``c`` has sent only its descriptor."""

    def __init__(self, cluster, directory):
        write_model_file(directory / "initial", BASE_MODEL)
        self.cluster = cluster
        self.federation = Federation(cluster, directory, spec=SPEC, initial_model=directory / "initial")
        self.updates = {name: create_member_update(seed) for seed, name in enumerate("abc")}
        for name in "ba":
            self.receipt = self.federation.members[name].upload(self.updates[name])
        assert self.federation.start_upload("c", self.updates["c"]).status < 300
        wait_until(self.count_early_merges, "the early merge to start")
        wait_until(lambda: all(map(list_task_processes, cluster.nodes.values())), "the job's processes")

    def count_early_merges(self):
        return read_logs(self.cluster).count(f"of {self.federation.name} is merged while")

    def check_version(self):
        version = self.federation.members["a"].wait_for_version(self.receipt, DEFAULT_TIMEOUT_SECONDS)
        expected = merge_updates(SPEC, self.updates.values(), base_model=BASE_MODEL)
        assert version.model_digest == expected.model_digest


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    """The tests count log lines and processes, so no other module may use the cluster."""
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3, thread_count=2) as cluster:
        yield cluster


@pytest.fixture
def early_round(module_cluster, tmp_path):
    return EarlyRound(module_cluster, tmp_path)


def test_early_merge_gives_the_offline_digest_and_stores_nothing_before_the_seal(early_round):
    federation, cluster = early_round.federation, early_round.cluster
    merge_count, store_count = map(read_logs(cluster).count, ["Merged in", "Stored "])
    federation.send_chunks("c", early_round.updates["c"])
    wait_until(lambda: read_logs(cluster).count("Merged in") > merge_count, "the early merge to finish")
    assert federation.operator.get_status().state == "open"
    assert read_logs(cluster).count("Stored ") == store_count
    federation.members["c"].upload(early_round.updates["c"])
    early_round.check_version()
    assert read_logs(cluster).count("Merged in") - merge_count <= early_round.count_early_merges()


def test_replaced_upload_does_not_reach_the_model(early_round):
    early_round.federation.send_chunks("c", early_round.updates["c"])
    early_round.updates["c"] = create_member_update(7)
    early_round.federation.members["c"].upload(early_round.updates["c"])
    early_round.check_version()


def test_upload_that_misses_the_deadline_does_not_reach_the_model(early_round):
    early_round.federation.send_chunks("c", early_round.updates.pop("c"))
    early_round.federation.operator.change_round(deadline_seconds=0.001)
    early_round.check_version()


@pytest.mark.parametrize("action", ["erase_member", "delete_federation"])
def test_deletion_ends_the_early_merge_on_all_nodes(early_round, action):
    operator = early_round.federation.operator
    if action == "erase_member":
        operator.remove_member("c")
        operator.erase_member("c", confirm="c")
        del early_round.updates["c"]
        early_round.check_version()
    else:
        operator.delete_federation(confirm=early_round.federation.name)
    wait_until(
        lambda: not any(map(list_task_processes, early_round.cluster.nodes.values())),
        "the job's processes to end",
    )


def test_early_merge_survives_a_restarted_worker_and_a_killed_coordinator(start_cluster, tmp_path):
    early_round = EarlyRound(start_cluster(node_count=3), tmp_path)
    federation, cluster = early_round.federation, early_round.cluster
    cluster.restart(min(cluster.nodes.keys() - {federation.operator.get_cluster_status().coordinator}))
    wait_until(lambda: all(map(list_task_processes, cluster.nodes.values())), "the worker to join")
    federation.send_chunks("c", early_round.updates["c"])
    wait_until(lambda: "Merged in" in read_logs(cluster), "the early merge to finish")
    cluster.kill(federation.operator.get_cluster_status().coordinator)
    federation.members["c"].upload(early_round.updates["c"])
    early_round.check_version()


def test_merge_starts_before_any_upload_of_a_burst_is_accepted(module_cluster, tmp_path):
    write_model_file(tmp_path / "initial", BASE_MODEL)
    federation = Federation(module_cluster, tmp_path, spec=SPEC, initial_model=tmp_path / "initial")
    updates = {name: create_member_update(seed) for seed, name in enumerate("abc")}
    for name, update in updates.items():
        assert federation.start_upload(name, update).status < 300
    entry = f"of {federation.name} is merged while 3 uploads arrive"
    wait_until(lambda: entry in read_logs(module_cluster), "the early merge to start")
    receipts = [federation.members[name].upload(update) for name, update in updates.items()]
    version = federation.members["a"].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    assert version.model_digest == merge_updates(SPEC, updates.values(), base_model=BASE_MODEL).model_digest
