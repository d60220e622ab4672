"""A merge that does not fit is refused, and one that runs out of memory does not stop the nodes in a loop."""

import math
import os
import re
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import pytest

from fedmerge import Update, create_mlp_spec
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.errors import ConflictError
from fedmerge.formats.digest import BLOCK_BYTES
from fedmerge.formats.entries import TensorEntry
from fedmerge.formats.update_schema import list_expected_tensors
from fedmerge.system import get_memory_limit
from tests.api.federation import Federation, get_error
from tests.support.commands import assert_command_fails
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

WIDE_SPEC = create_mlp_spec((8, 16_000, 4))  # Its cost matrix has 1 GB.
NODE_MEMORY_BYTES = get_memory_limit() // 3  # The shared cluster has three nodes on this machine.


def list_process_tree(pid):
    return [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]


def measure_private_bytes(pid):
    """Return the anonymous memory of a node and its task processes, with shared pages counted once."""
    with suppress(psutil.NoSuchProcess, OSError):
        text = "".join(Path(f"/proc/{item.pid}/smaps_rollup").read_text() for item in list_process_tree(pid))
        return 1024 * sum(map(int, re.findall(r"Pss_Anon: +(\d+)", text)))
    return 0


@contextmanager
def kill_large_nodes(cluster, max_bytes):
    """Act as the kernel's OOM killer and a service manager. Yield the list of killed nodes."""
    killed_names, is_finished = [], threading.Event()

    def watch_nodes():
        while not is_finished.wait(0.01):
            for name, node in cluster.nodes.items():
                if measure_private_bytes(node.pid) > max_bytes:
                    cluster.kill(name)
                    cluster.start(name)
                    killed_names.append(name)

    thread = threading.Thread(target=watch_nodes)
    thread.start()
    try:
        yield killed_names
    finally:
        is_finished.set()
        thread.join()


def upload_similar_updates(federation):
    arrays = federation.create_update(0).arrays
    return [
        client.upload(Update({key: array * (1 + index / 10**4) for key, array in arrays.items()}, 100))
        for index, client in enumerate(federation.clients.values())
    ]


def test_merge_that_kills_its_nodes_backs_off_and_other_federations_continue(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    wide = start_federation(cluster, tmp_path, 3, spec=WIDE_SPEC)
    small = start_federation(cluster, tmp_path, 3)
    small.run_round()  # The kernels are compiled now.

    def has_merge_alert():
        alerts = MonitoringClient(wide.operator).get_report().alerts
        return any(alert.subject == wide.name and "[merge_crashed]" in alert.message for alert in alerts)

    with kill_large_nodes(cluster, 750 * 10**6) as killed_names:
        receipts = upload_similar_updates(wide)
        wait_until(has_merge_alert, "the alert of the delayed merge")
        assert wide.clients["member-00"].get_status().delay_reason.code == "merge_crashed"
        assert 2 <= len(killed_names) <= 2 * len(cluster.nodes)
        assert small.run_round().number == 2

    version = wide.clients["member-00"].wait_for_version(receipts[0], 3 * DEFAULT_TIMEOUT_SECONDS)
    assert len(version.manifest.inputs) == 3


def create_memory_environment(tmp_path, physical_memory_bytes):
    """Return the environment variables of a process whose machine has ``physical_memory_bytes``."""
    (tmp_path / "site").mkdir()
    (tmp_path / "site" / "sitecustomize.py").write_text(
        "import os\nsysconf = os.sysconf\n"
        f"page_count = {physical_memory_bytes} // sysconf('SC_PAGE_SIZE')\n"
        "os.sysconf = lambda name: page_count if name == 'SC_PHYS_PAGES' else sysconf(name)\n"
    )
    return {"PYTHONPATH": os.pathsep.join([str(tmp_path / "site"), os.environ.get("PYTHONPATH", "")])}


def test_small_model_is_merged_on_a_machine_with_800_mb_per_node(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, environment=create_memory_environment(tmp_path, 2 * 800 * 10**6))
    assert start_federation(cluster, tmp_path, 3).run_round().number == 1


def test_large_tasks_run_one_at_a_time_on_nodes_that_fit_only_one(start_cluster, tmp_path):
    memory_bytes = 18 * 10**8
    environment = create_memory_environment(tmp_path, 2 * memory_bytes)
    cluster = start_cluster(node_count=2, thread_count=4, environment=environment)
    federation = start_federation(cluster, tmp_path, 3, spec=create_mlp_spec((8, 16_000) * 4 + (4,)))

    with kill_large_nodes(cluster, memory_bytes) as killed_names:
        upload_similar_updates(federation)
        wait_until(lambda: killed_names or federation.operator.get_latest_version(), "the merge to end")
    assert killed_names == []


@pytest.mark.skipif(not hasattr(psutil, "RLIMIT_DATA"), reason="Needs Linux's prlimit.")
def test_failed_allocation_delays_the_round_and_stops_no_node(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    start_federation(cluster, tmp_path, 3).run_round()
    processes = [psutil.Process(node.pid) for node in cluster.nodes.values()]
    for process in [*processes, *(child for node in processes for child in node.children())]:
        process.rlimit(psutil.RLIMIT_DATA, (process.memory_info().data + 2**30,) * 2)
    federation = start_federation(cluster, tmp_path, 3, spec=create_mlp_spec((8, 24_000, 4)))
    upload_similar_updates(federation)

    reason = wait_until(lambda: federation.operator.get_status().delay_reason, "a delay reason")
    assert reason.code == "insufficient_memory"
    assert [node.pid for node in cluster.nodes.values()] == [process.pid for process in processes]


def test_creation_refuses_a_group_whose_cost_matrix_exceeds_the_memory(create_federation):
    with pytest.raises(ConflictError, match="aligning the 3,000,000 units") as refusal:
        create_federation(3, spec=create_mlp_spec((2, 3_000_000, 2)))
    assert refusal.value.code == "insufficient_memory"


def test_member_addition_is_refused_once_the_factors_exceed_the_memory(create_federation, tmp_path):
    # Each member's factors take about a tenth of the memory.
    spec = create_mlp_spec((NODE_MEMORY_BYTES // 14_000, 2))
    federation = create_federation(3, spec=spec, importance="kronecker")
    with pytest.raises(ConflictError, match="GB on each node") as refusal:
        for index in range(10):
            federation.operator.add_member(f"late-{index}", tmp_path)
    assert refusal.value.code == "insufficient_memory"
    assert len(federation.operator.get_federation().members) == 3 + index


def test_catalog_addition_is_refused_if_the_classifier_would_exceed_the_memory(create_federation):
    spec = create_mlp_spec((NODE_MEMORY_BYTES // 140_000, 2)).name_classes(("milk", "tea"))
    federation = create_federation(3, spec=spec, importance="kronecker")
    arguments = ("--config", federation.operator_config_path, "--federation", federation.name)
    assert_command_fails(
        "insufficient_memory", "averaging", "catalog", "add", *map(str, range(5000)), *arguments
    )
    assert federation.operator.get_spec().class_count == 2


def test_update_is_refused_if_factors_of_its_rank_would_exceed_the_memory(shared_cluster, tmp_path):
    spec = create_mlp_spec((NODE_MEMORY_BYTES // 14_000, 2))
    federation = Federation(shared_cluster, tmp_path, spec=spec, importance="kronecker")

    def start_upload(rank):
        entries = [
            TensorEntry(key=key, dtype=tensor.dtypes[0], shape=tensor.resolve_shape(rank))
            for key, tensor in sorted(list_expected_tensors(spec, "kronecker").items())
            if tensor.is_required
        ]
        tensors = [
            entry.model_dump() | {"block_digests": ["0" * 64] * math.ceil(entry.byte_count / BLOCK_BYTES)}
            for entry in entries
        ]
        return federation.send(
            "start_upload", "a", {"sample_count": 1, "base_version": 0, "tensors": tensors}
        )

    assert start_upload(32).status == 200
    assert get_error(start_upload(128)) == (409, "insufficient_memory")


def test_creation_is_refused_if_the_nodes_of_one_machine_together_exceed_its_memory(create_federation):
    unit_count = math.isqrt(get_memory_limit() // 7)  # Each of three cost matrices needs 60% of the memory.
    with pytest.raises(ConflictError, match="GB on each node"):
        create_federation(3, spec=create_mlp_spec((2, unit_count) * 3 + (2,)))
