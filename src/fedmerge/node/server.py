"""Starts and stops the parts of a node in dependency order."""

import asyncio
import gc
import logging
import shutil
import sys
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, aclosing
from functools import partial

from aiohttp import web

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import UnavailableError
from fedmerge.membership.peers import PeerClient, encode_peer_errors
from fedmerge.metadata.batching import BatchingStore
from fedmerge.node.api.application import Api
from fedmerge.node.api.startup import StartupApi
from fedmerge.node.config import NodeConfig
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.election import Election
from fedmerge.node.coordinator.service import coordinate_cluster
from fedmerge.node.listener import serve_application
from fedmerge.node.monitoring.logs import log_event
from fedmerge.node.monitoring.voter import monitor_voter
from fedmerge.relay.pool import RelayPool

logger = logging.getLogger(__name__)

# The default of 700 allocations makes a burst of requests run full collections
# (journal/design/control-plane.md).
_GARBAGE_COLLECTION_THRESHOLD = 20_000
# After each system call, the event loop waits this long for a merge thread to release the GIL.
_SWITCH_INTERVAL_SECONDS = 0.0005


async def run_node(config: NodeConfig, prepare_store: Callable[[], Awaitable[None]]) -> None:
    """Serve until cancelled. Then hand over the lease, finish the requests in progress, and stop.

    The services start once ``prepare_store`` has returned.
    """
    gc.set_threshold(_GARBAGE_COLLECTION_THRESHOLD)
    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    async with aclosing(StartupApi(config)) as startup_api:
        await startup_api.start()
        await prepare_store()
        await _serve_histories(config, startup_api)


async def _serve_histories(config: NodeConfig, startup_api: StartupApi) -> None:
    while True:
        async with BatchingStore(config.create_store()) as store:
            try:
                await store.bind_to_history()
            except UnavailableError as error:
                logger.warning("Waiting for the metadata store: %s", error)
                await asyncio.sleep(error.retry_after_seconds)
                continue
            services = asyncio.create_task(_run_services(config, store, startup_api))
            tasks = [services, asyncio.create_task(store.wait_for_new_history())]
            try:
                finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finally:
                await cancel_tasks(tasks)
            if services in finished:
                return services.result()
        logger.warning(
            "The metadata store was recovered. The node restarts its services to drop their caches"
        )
        await startup_api.aclose()  # It still listens if the services had not started.
        await startup_api.start()


async def _run_services(config: NodeConfig, store: BatchingStore, startup_api: StartupApi) -> None:
    async with AsyncExitStack() as stack:
        relays = RelayPool(config.tls.ca_file, config.tls.identity_file, config.thread_count)
        stack.push_async_callback(relays.close)
        peers = PeerClient(relays.contexts["client"], relays)
        stack.push_async_callback(peers.close)
        node = NodeContext(config, store, peers)
        node.repository.events.add_observer(log_event)
        node.repository.events.add_observer(node.counters.count_event)
        node.membership.on_local_slow_mark = node.watcher.redirect_waiters
        shutil.rmtree(node.spool_directory, ignore_errors=True)
        node.spool_directory.mkdir()

        services = (node.membership, node.activity, node.storage, node.executor, node.commit_log)
        internal_app = web.Application(middlewares=[encode_peer_errors, node.membership.authenticate_peer])
        for service in (*services, node.archive_transfers):
            service.add_routes(internal_app)
        peer_context = relays.contexts["peer_server"]
        await stack.enter_async_context(
            serve_application(
                internal_app, config.bind_address, config.peer_port, peer_context, relays=relays
            )
        )
        for service in services:
            stack.push_async_callback(service.close)
            await service.start()
        stack.push_async_callback(cancel_tasks, [asyncio.create_task(monitor_voter(node))])
        stack.push_async_callback(cancel_tasks, [asyncio.create_task(node.history.apply_tombstones())])

        api = Api(node)
        api_context = relays.contexts["api"]
        await startup_api.aclose()
        await stack.enter_async_context(
            serve_application(
                api.application,
                config.bind_address,
                config.api_port,
                api_context,
                node.client_addresses,
                relays,
            )
        )
        stack.push_async_callback(api.finish_requests)
        await Election(node, partial(coordinate_cluster, node)).run_election()
