"""The cgroup limits, read from trees that are laid out as the kernel's."""

import os

import pytest

from fedmerge.system import get_core_count, get_memory_limit, get_memory_scope, is_mount_point

UNLIMITED_V1_BYTES = 2**63 - 4096


@pytest.fixture(autouse=True)
def sixteen_cores(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(16)), raising=False)


def write_tree(directory, cgroup_lines, mounts, files):
    """``mounts`` are (root, mount point, filesystem, options)."""
    mount_lines = [
        f"30 25 0:26 {root} {directory / mount_point} rw,nosuid shared:4 - {filesystem} cgroup rw,{options}"
        for root, mount_point, filesystem, options in mounts
    ]
    files = files | {"cgroup": "\n".join(cgroup_lines), "mountinfo": "\n".join(mount_lines)}
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(f"{content}\n")


@pytest.mark.parametrize(
    ("parent_quota", "quota", "expected_count"),
    [("max", "max", 16), ("max", 250_000, 3), (200_000, 400_000, 2), ("max", 1000, 1), (10**7, "max", 16)],
)
def test_smallest_version_2_limit_of_all_ancestors_applies(tmp_path, parent_quota, quota, expected_count):
    files = {
        "unified/slice/cpu.max": f"{parent_quota} 100000",
        "unified/slice/memory.max": 2**28,
        "unified/slice/service/cpu.max": f"{quota} 100000",
        "unified/slice/service/memory.max": "max",
    }
    write_tree(tmp_path, ["0::/slice/service"], [("/", "unified", "cgroup2", "nsdelegate")], files)
    assert get_core_count(tmp_path) == expected_count
    assert get_memory_limit(tmp_path) == 2**28


@pytest.mark.parametrize(("quota", "expected_count"), [(-1, 16), (100_000, 2)])
@pytest.mark.parametrize("memory_bytes", [2**27, UNLIMITED_V1_BYTES])
def test_version_1_limits_apply_in_a_container_that_mounts_its_own_cgroup(
    tmp_path, quota, expected_count, memory_bytes
):
    files = {
        "cpu/cpu.cfs_quota_us": quota,
        "cpu/cpu.cfs_period_us": 50_000,
        "memory/memory.limit_in_bytes": memory_bytes,
    }
    mounts = [("/docker/1f", "cpu", "cgroup", "cpu,cpuacct"), ("/docker/1f", "memory", "cgroup", "memory")]
    write_tree(tmp_path, ["5:cpuset:/", "4:cpu,cpuacct:/docker/1f", "3:memory:/docker/1f"], mounts, files)
    assert get_core_count(tmp_path) == expected_count
    assert get_memory_limit(tmp_path) == min(memory_bytes, get_memory_limit(tmp_path / "absent"))


def test_platform_without_cgroups_has_all_cores_and_its_physical_memory(tmp_path):
    assert get_core_count(tmp_path) == 16
    assert 2**28 < get_memory_limit(tmp_path) < UNLIMITED_V1_BYTES


@pytest.mark.parametrize(
    ("high", "maximum"), [(2**27, "max"), ("max", 2**27), (2**27, 2**28), (2**28, 2**27)]
)
def test_memory_high_counts_as_a_limit(tmp_path, high, maximum):
    files = {"unified/service/memory.high": high, "unified/service/memory.max": maximum}
    write_tree(tmp_path, ["0::/service"], [("/", "unified", "cgroup2", "nsdelegate")], files)
    assert get_memory_limit(tmp_path) == 2**27


@pytest.mark.parametrize(("service_limit", "is_shared"), [("max", True), (2**27, False)])
def test_processes_share_the_memory_of_the_cgroup_with_the_smallest_limit(tmp_path, service_limit, is_shared):
    files = {f"unified/slice/{name}/memory.max": service_limit for name in "ab"}
    scopes = set()
    for name in "ab":
        mounts = [("/", "unified", "cgroup2", "nsdelegate")]
        write_tree(tmp_path, [f"0::/slice/{name}"], mounts, files | {"unified/slice/memory.max": 2**28})
        scopes.add(get_memory_scope(tmp_path))
    assert len(scopes) == (1 if is_shared else 2)


def test_bind_mount_within_one_file_system_is_a_mount_point(tmp_path):
    mounts = [("/volume", r"node\0401/chunks", "ext4", "noatime")]
    write_tree(tmp_path.resolve(), [], mounts, {"node 1/chunks/volume": ""})
    (tmp_path / "link").symlink_to("node 1/chunks")
    assert is_mount_point(tmp_path / "node 1/chunks", tmp_path)
    assert is_mount_point(tmp_path / "link", tmp_path)
    assert not is_mount_point(tmp_path / "node 1", tmp_path)
