"""The process of ``fedmerge node``: signals, limits, the etcd member and the server."""

import asyncio
import ctypes
import importlib
import logging
import os
import signal
import sys
import threading
import time
from collections.abc import Collection, Sequence
from contextlib import suppress
from functools import partial

import uvloop

from fedmerge.cluster.etcd import forced_start, permit
from fedmerge.cluster.etcd.supervisor import supervise_etcd
from fedmerge.cluster.etcd.voter_api import is_certificate_revoked
from fedmerge.cluster.locking import lock_directory
from fedmerge.cluster.logs import configure_logging
from fedmerge.cluster.recovery.collection import serve_log
from fedmerge.cluster.recovery.loading import RESTORE_MARKER_KEY
from fedmerge.cluster.storage_format import check_directory_format, ensure_formats
from fedmerge.errors import UnavailableError
from fedmerge.membership.disk import load_disk_id
from fedmerge.membership.records import NodeRetiredError, check_not_retired
from fedmerge.metadata.commit_log import delete_log
from fedmerge.metadata.keys import FORMAT_MARKER_NAME
from fedmerge.node.commit_log.peers import get_log_directory
from fedmerge.node.config import EtcdConfig, NodeConfig
from fedmerge.storage.volumes import require_volume
from fedmerge.system import raise_open_file_limit, use_single_malloc_arena

logger = logging.getLogger(__name__)

_PR_SET_PDEATHSIG = 1
_ORPHAN_SHUTDOWN_SECONDS = 5.0
_POLL_INTERVAL_SECONDS = 2.0
_STORE_POLL_INTERVAL_SECONDS = 0.1


def run_node_process(
    config: NodeConfig, lost_urls: Collection[str] = (), metadata_only: bool = False
) -> None:
    """Run until SIGINT or SIGTERM. With ``metadata_only``, run the etcd member but not the server."""
    use_single_malloc_arena()
    configure_logging(config.name)
    raise_open_file_limit()
    require_volume(config.data_directory)
    load_disk_id(config.data_directory)
    with lock_directory(config.data_directory):
        check_directory_format(config.data_directory)
        forced_start.check_finished(config)
        try:
            uvloop.run(_run_services(config, lost_urls, metadata_only))
        except NodeRetiredError as error:
            # A successful exit, so that a service manager does not restart the node.
            logger.warning("%s", error)
            with suppress(OSError):
                delete_log(get_log_directory(config))  # No later erasure would reach it.


def exit_with_supervisor() -> None:
    """Shut down when standard input closes, which the kernel does also for a parent that was killed."""

    def wait_for_end_of_input() -> None:
        while os.read(sys.stdin.fileno(), 1):
            pass
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(_ORPHAN_SHUTDOWN_SECONDS)
        os._exit(1)

    # A stopped process cannot see the end of its input, so the kernel continues it when the parent ends.
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGCONT))
    threading.Thread(target=wait_for_end_of_input, name="supervisor-watch", daemon=True).start()


async def _run_services(config: NodeConfig, lost_urls: Collection[str], metadata_only: bool) -> None:
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    tasks: list[asyncio.Task[object]] = [asyncio.create_task(stop_requested.wait())]
    if isinstance(config.metadata, EtcdConfig):
        tasks.append(asyncio.create_task(supervise_etcd(config, lost_urls)))
    if metadata_only:
        tasks.append(asyncio.create_task(_serve_only_log(config)))
    else:
        tasks.append(asyncio.create_task(_serve_until_retired(config)))
    await _wait_for_first_task(tasks)


async def _serve_only_log(config: NodeConfig) -> None:
    async with serve_log(config):
        await asyncio.Event().wait()


async def _wait_for_first_task(tasks: Sequence[asyncio.Task[object]]) -> None:
    """Cancel the other ``tasks`` once one has ended, and raise its exception."""
    try:
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        # In reverse, so that the server's last requests still have their etcd member.
        for task in reversed(tasks):
            task.cancel()
            await asyncio.wait([task])
    for task in finished:
        task.result()


async def _serve_until_retired(config: NodeConfig) -> None:
    try:
        await _wait_for_first_task(
            [asyncio.create_task(_watch_retirement(config)), asyncio.create_task(_run_server(config))]
        )
    except NodeRetiredError:
        # The quorum can need this vote to remove the member. The certificate is revoked after that.
        is_voter = config.candidate_url and config.candidate_url in config.load_voter_list().voters
        while is_voter and not await is_certificate_revoked(config):
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        raise


async def _run_server(config: NodeConfig) -> None:
    # Loading Numba takes about a second, which etcd uses for its election.
    server = await asyncio.to_thread(importlib.import_module, "fedmerge.node.server")
    await server.run_node(config, partial(_prepare_store, config))


async def _prepare_store(config: NodeConfig) -> None:
    logged_cause = None
    async with serve_log(config), config.create_store() as store:
        while True:
            try:
                restore_marker, format_marker = await store.get_many([RESTORE_MARKER_KEY, FORMAT_MARKER_NAME])
                if restore_marker is None and (format_marker or permit.may_initialize_store(config)):
                    await ensure_formats(store, config)
                    return permit.unmark_founder(config)
                cause = (
                    "`fedmerge cluster restore` to finish" if restore_marker else "the store's first record"
                )
            except UnavailableError as error:
                cause = f"the metadata store: {error}"
                await asyncio.sleep(error.retry_after_seconds)
            if cause != logged_cause:
                logger.warning("Waiting for %s", logged_cause := cause)
            await asyncio.sleep(_STORE_POLL_INTERVAL_SECONDS)


async def _watch_retirement(config: NodeConfig) -> None:
    serial = config.tls.read_serial()
    async with config.create_store() as store:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            try:
                await check_not_retired(store, config.name, serial)
            except UnavailableError:
                if isinstance(config.metadata, EtcdConfig) and await is_certificate_revoked(config):
                    raise NodeRetiredError(config.name) from None
