"""The process of an etcd member, and the URLs that follow from its client URL."""

import asyncio
import json
import logging
import os
import re
import shutil
import subprocess
import sys
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from functools import cache
from pathlib import Path

from yarl import URL

from fedmerge.cluster.etcd.crl import ensure_crl_file
from fedmerge.errors import InvalidInputError
from fedmerge.metadata.etcd_gateway import derive_member_name
from fedmerge.metadata.store import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS
from fedmerge.node.config import ADMISSION_PORT_OFFSET, NodeConfig, format_url

logger = logging.getLogger(__name__)

# Admission reads etcd's private log format, so a series is accepted only after the tests have run on it.
_OLDEST_TESTED_PATCHES = {"3.4": 23, "3.5": 16}
_STOP_TIMEOUT_SECONDS = 3.0
# Asks Linux to kill the process when its parent ends (PR_SET_PDEATHSIG), then executes etcd. An orphaned
# member would keep voting while the restarted node assumes that it is stopped.
_LAUNCHER = """
import ctypes, os, signal, sys
if ctypes.CDLL(None).prctl(1, ctypes.c_ulong(signal.SIGKILL)) == 0 and os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
sys.exit(1)
"""


def derive_peer_url(client_url: str) -> str:
    return _shift_port(client_url, 1)


def derive_admission_url(client_url: str) -> str:
    return _shift_port(client_url, ADMISSION_PORT_OFFSET)


def derive_client_url(peer_url: str) -> str:
    return _shift_port(peer_url, -1)


def _shift_port(url: str, offset: int) -> str:
    parsed = URL(url)
    assert parsed.host is not None and parsed.port is not None
    return format_url(parsed.host, parsed.port + offset)


def find_etcd() -> str:
    executable = shutil.which("etcd")
    if executable is None:
        raise InvalidInputError(
            "etcd_not_found", "No etcd executable is on PATH. On Debian and Ubuntu, install etcd-server."
        )
    _check_version(executable)
    return executable


@cache
def _check_version(executable: str) -> None:
    output = subprocess.run([executable, "--version"], capture_output=True, text=True, env={}).stdout
    match = re.search(r"^etcd Version: (\S+)", output, re.MULTILINE)
    version = match[1] if match else "none"
    series, _, patch = version.rpartition(".")
    if (
        series not in _OLDEST_TESTED_PATCHES
        or not patch.isdecimal()
        or int(patch) < _OLDEST_TESTED_PATCHES[series]
    ):
        expected = " or ".join(f"{name}.{number}" for name, number in _OLDEST_TESTED_PATCHES.items())
        raise InvalidInputError(
            "etcd_unsupported",
            f"{executable} reports version {version}; expected {expected}, or a later patch release of "
            "either. Install one: https://etcd.io/docs/v3.5/install/",
        )


def get_member_directory(config: NodeConfig) -> Path:
    return config.data_directory / "etcd"


@asynccontextmanager
async def run_member(command: Sequence[str]) -> AsyncIterator[asyncio.subprocess.Process]:
    # etcd refuses to start if a variable shadows a flag, and would send peer traffic through a proxy.
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
    }
    process = await asyncio.create_subprocess_exec(
        *command, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    assert process.stdout is not None
    forwarding = asyncio.create_task(_forward_output(process.stdout))
    try:
        yield process
    finally:
        with suppress(ProcessLookupError):
            # SIGTERM makes a leader transfer its leadership first, so that the others need no election.
            process.terminate()
            with suppress(TimeoutError):
                await asyncio.wait_for(process.wait(), _STOP_TIMEOUT_SECONDS)
            process.kill()
        await process.wait()
        await forwarding


async def _forward_output(output: asyncio.StreamReader) -> None:
    """etcd logs JSON lines, but its gRPC library and Go's runtime write plain text."""
    while not output.at_eof():
        with suppress(ValueError, OSError):  # The line exceeds the reader's limit, or the log is unwritable.
            line = (await output.readline()).decode(errors="replace").rstrip()
            if _is_json_object(line):
                sys.stderr.write(line + "\n")
            elif line:
                logger.warning("etcd: %s", line)


def _is_json_object(text: str) -> bool:
    try:
        return isinstance(json.loads(text), dict)
    except ValueError:
        return False


def build_resume_command(config: NodeConfig) -> list[str]:
    assert config.candidate_url is not None
    return build_command(config, (config.candidate_url,), is_new_cluster=False)


def build_private_command(config: NodeConfig, directory: Path) -> tuple[list[str], str]:
    """Return the command and the client URL of a member in ``directory`` that no node or member uses.

    Its client and peer ports are swapped, so it answers their requests with status 404.
    """
    assert config.candidate_url is not None
    overrides = {
        "data-dir": directory,
        "listen-client-urls": derive_peer_url(_get_listen_url(config)),
        "listen-peer-urls": _get_listen_url(config),
    }
    return build_command(config, (config.candidate_url,), True, overrides), derive_peer_url(
        config.candidate_url
    )


def _get_listen_url(config: NodeConfig) -> str:
    return format_url(config.bind_address, URL(str(config.candidate_url)).port or 0)


def build_command(
    config: NodeConfig,
    voters: Sequence[str],
    is_new_cluster: bool,
    flag_overrides: Mapping[str, object] | None = None,
) -> list[str]:
    """etcd reads ``voters`` and ``is_new_cluster`` only if the member's directory is empty."""
    assert config.candidate_url is not None
    executable = find_etcd()
    listen_url = _get_listen_url(config)
    flags: dict[str, object] = {
        "name": derive_member_name(config.candidate_url),
        "data-dir": get_member_directory(config),
        "listen-client-urls": listen_url,
        "advertise-client-urls": config.candidate_url,
        "listen-peer-urls": derive_peer_url(listen_url),
        "initial-advertise-peer-urls": derive_peer_url(config.candidate_url),
        "initial-cluster": ",".join(f"{derive_member_name(url)}={derive_peer_url(url)}" for url in voters),
        "initial-cluster-state": "new" if is_new_cluster else "existing",
        # A member that returns from a partition must not depose a working leader.
        "pre-vote": "true",
        # The check refuses to add a learner while any voter is down. The supervisor does its own.
        "strict-reconfig-check": "false",
        # Behind NAT or on a host with several addresses, a peer's source address is not in its certificate.
        "experimental-peer-skip-client-san-verification": "true",
        "max-txn-ops": 2 * MAX_TRANSACTION_OPERATIONS,
        "max-request-bytes": 2 * MAX_TRANSACTION_BYTES,
        "quota-backend-bytes": config.etcd_quota_bytes,
        "auto-compaction-mode": "revision",
        "auto-compaction-retention": 10_000,
        "snapshot-count": 10_000,  # Bounds the log that etcd keeps in memory.
        **dict.fromkeys(("client-crl-file", "peer-crl-file"), ensure_crl_file(config)),
        "logger": "zap",
        "log-level": "error",
    }
    for prefix in ("", "peer-"):
        flags |= {
            f"{prefix}cert-file": config.tls.identity_file,
            f"{prefix}key-file": config.tls.identity_file,
            f"{prefix}trusted-ca-file": config.tls.ca_file,
            f"{prefix}client-cert-auth": "true",
        }
    flags.update(flag_overrides or {})
    launcher = [sys.executable, "-I", "-S", "-c", _LAUNCHER, str(os.getpid())]
    return [*launcher, executable, *(f"--{name}={value}" for name, value in flags.items())]
