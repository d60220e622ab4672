"""The cores, memory, mounts and file descriptors that this process may use, on Linux and macOS."""

import ctypes
import math
import os
import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

MAX_CLOCK_SKEW_SECONDS = 2 * 3600.0
_PROCESS_DIRECTORY = Path("/proc/self")
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_MOUNTINFO_ESCAPES = {code: f"\\{code:03o}" for code in b" \t\n\\"}
_M_ARENA_MAX = -8  # From glibc's malloc.h.


def get_core_count(process_directory: Path = _PROCESS_DIRECTORY) -> int:
    """Return the number of cores in the affinity mask, or the smallest cgroup CPU quota, rounded up."""
    counts = [len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1]
    for directory in _list_cgroup_directories(process_directory, "cpu"):
        if values := _read_limits(directory, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"):
            quota, period = values
            counts.append(math.ceil(quota / period))
    return min(counts)


def get_memory_limit(process_directory: Path = _PROCESS_DIRECTORY) -> int:
    """Return the physical memory in bytes, or the smallest cgroup memory limit."""
    return _find_memory_limit(process_directory)[0]


def get_memory_scope(process_directory: Path = _PROCESS_DIRECTORY) -> str:
    """Return an id of the machine or cgroup whose processes share ``get_memory_limit``."""
    # Unlike the host name, the boot id is the same in all containers of a machine. macOS has none.
    machine_id = "".join(_read_lines(_BOOT_ID_PATH)) or os.uname().nodename
    return f"{machine_id}/{_find_memory_limit(process_directory)[1]}"


def _find_memory_limit(process_directory: Path) -> tuple[int, int]:
    """Return the smallest limit in bytes and the inode of its cgroup, which is 0 for the physical memory.

    Above ``memory.high``, the kernel throttles the process until it misses its heartbeats.
    """
    limits = [(os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), 0)]
    for directory in _list_cgroup_directories(process_directory, "memory"):
        for file_name in ("memory.high", "memory.max", "memory.limit_in_bytes"):
            limits += ((limit, directory.stat().st_ino) for limit in _read_limits(directory, file_name))
    return min(limits)


def raise_open_file_limit() -> None:
    """Each connection and each memory map holds a file descriptor, and the usual soft limit is 1,024."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):  # macOS reports an unlimited hard limit and refuses it as the soft one.
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def is_mount_point(directory: Path, process_directory: Path = _PROCESS_DIRECTORY) -> bool:
    """Unlike ``os.path.ismount``, also detect a bind mount within one file system."""
    path = directory.resolve()
    mount_points = (line.split(" ")[4] for line in _read_lines(process_directory / "mountinfo"))
    return os.path.ismount(path) or str(path).translate(_MOUNTINFO_ESCAPES) in mount_points


def _list_cgroup_directories(process_directory: Path, controller: str) -> Iterator[Path]:
    """Yield the process's cgroup for ``controller`` and its visible ancestors, in versions 1 and 2."""
    cgroup_paths: dict[str, Path] = {}  # Version 2 has the empty controller name.
    for line in _read_lines(process_directory / "cgroup"):
        _, names, path = line.split(":", 2)
        cgroup_paths |= dict.fromkeys(names.split(","), Path(path))
    for line in _read_lines(process_directory / "mountinfo"):
        _, _, _, root, mount_point, *_, filesystem, _, options = line.split(" ")
        if filesystem == "cgroup2" or (filesystem == "cgroup" and controller in options.split(",")):
            cgroup_path = cgroup_paths.get("" if filesystem == "cgroup2" else controller)
            if cgroup_path is not None and cgroup_path.is_relative_to(root):
                relative_path = cgroup_path.relative_to(root)
                yield from (mount_point / ancestor for ancestor in (relative_path, *relative_path.parents))


def _read_limits(directory: Path, *file_names: str) -> list[int]:
    """Return the integers in the files that exist, or none if one is ``max`` or -1, which mean unlimited."""
    words = [word for name in file_names for line in _read_lines(directory / name) for word in line.split()]
    return list(map(int, words)) if all(map(str.isdecimal, words)) else []


def _read_lines(path: Path) -> list[str]:
    """Return no lines if the platform or the cgroup version lacks ``path``."""
    try:
        return os.fsdecode(path.read_bytes()).splitlines()
    except OSError:
        return []


def use_single_malloc_arena() -> None:
    """Call it before the process starts threads. Without glibc it does nothing.

    ``malloc_trim`` does not shrink the arenas of other threads, each of which would keep up to 64 MiB of
    freed memory. See journal/design/history-pages.md.
    """
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(_M_ARENA_MAX, 1)
