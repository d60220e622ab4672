"""Storage services in one event loop, with real TLS sockets, disks and a SQLite metadata store."""

import asyncio
import os
import shutil
import socket
import uuid
from contextlib import AsyncExitStack
from dataclasses import dataclass
from functools import cache

import numpy as np
from aiohttp import web

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.formats.spec import create_mlp_spec
from fedmerge.formats.update import Update
from fedmerge.membership.disk import load_disk_id
from fedmerge.membership.features import FEATURE_VERSION
from fedmerge.membership.peers import PeerClient, encode_peer_errors
from fedmerge.membership.records import NODE_PREFIX, NodeRecord, build_record_writes
from fedmerge.membership.view import Membership
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.storage.composition import describe_file
from fedmerge.storage.health import has_lost_chunk
from fedmerge.storage.object_index import build_commit, build_deletion
from fedmerge.storage.service import StorageService
from fedmerge.storage.settings import StorageSettings
from fedmerge.storage.upload_plan import plan_upload
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until_async

SPEC = create_mlp_spec([850] * 5)  # One chunk of 4.3 MB per layer.


@cache
def create_update():
    generator = np.random.default_rng(0)
    tensors = {tensor.name: generator.standard_normal(tensor.shape, np.float32) for tensor in SPEC.tensors}
    return Update.from_arrays(tensors, {name: array**2 for name, array in tensors.items()}, 10)


def create_stream(body):
    stream = asyncio.StreamReader()
    stream.feed_data(body)
    stream.feed_eof()
    return stream


async def wait_for_replicas(cluster, upload, names, replica_count=2):
    """Wait until the record and the disks agree that each chunk is on enough of the nodes ``names``."""
    storage = cluster.get_storage(min(names))

    async def is_replicated():
        record = await storage.get_object(upload.object_id)
        valid_names = {name for name in names if record.disk_ids.get(name) == cluster.get_disk_id(name)}
        return all(
            len(valid_names & set(recorded) & cluster.list_holders(upload.object_id, index)) >= replica_count
            for index, recorded in enumerate(record.replicas)
        )

    await wait_until_async(is_replicated, f"{replica_count} replicas on {names}")


async def is_object_lost(node, object_id):
    await node.membership.refresh()
    return has_lost_chunk(await node.storage.get_object(object_id), node.membership.get_nodes_by_name())


class Upload:
    def __init__(self, update):
        self.update = update
        self.object_id = uuid.uuid4().hex
        self.plan = plan_upload(
            self.object_id, SPEC, update.describe(), placement_seed="test", member_index=0
        )
        self.indices = range(len(self.plan.chunks))

    def get_payload(self, index):
        return b"".join(block.get_bytes(self.update.arrays) for block in self.plan.layouts[index].blocks)

    async def send_chunk(self, storage, index):
        await storage.receive_chunk(self.plan, index, create_stream(self.get_payload(index)), owner="member")

    async def send_chunks(self, storage):
        for index in self.indices:
            await self.send_chunk(storage, index)

    async def assert_readable(self, storage):
        stored_object = await storage.get_object(self.object_id)
        for index in self.indices:
            assert bytes(await storage.open_chunk(stored_object, index)) == self.get_payload(index)


@dataclass
class Node:
    storage: StorageService
    membership: Membership
    resources: AsyncExitStack


class StorageCluster:
    """``nodes`` holds the running nodes. Those in ``stalled_names`` answer heartbeats and nothing else."""

    def __init__(self, directory, hosts, settings):
        self._directory = directory
        self._hosts = {f"node{index}": host for index, host in enumerate(hosts)}
        self._replicas = settings.pop("replicas", None)
        self._settings = {
            "maintenance_interval_seconds": 0.05,
            "reserved_disk_bytes": 0,
            "min_write_hedge_seconds": 3600,  # After a slow fsync, a hedge would add a replica.
            "disk_check_timeout_seconds": DEFAULT_TIMEOUT_SECONDS,
            "surplus_release_disk_fraction": 1.0,
            **settings,
        }
        self._tls = CertificateAuthority.create().issue_certificate("node", "127.0.0.1", directory)
        create_database(directory / "metadata.sqlite")
        self._store = SqliteStore(directory / "metadata.sqlite")
        self.nodes = {}
        self.stalled_names = set()
        self.upload_ids = set()

    async def start(self):
        for name in self._hosts:
            await self.start_node(name)

    async def close(self):
        await self.stop_nodes(list(self.nodes))
        await self._store.close()

    async def start_node(self, name, **settings):
        @web.middleware
        async def stall_requests(request, handler):
            # Unlike a process's exit, the runner's cleanup leaves a connection that is in its TLS handshake.
            if listener.fileno() == -1 and request.transport:
                request.transport.abort()
                raise web.HTTPServiceUnavailable
            if "/storage/" in request.path:
                await wait_until_async(lambda: name not in self.stalled_names)
            return await handler(request)

        # Otherwise a heartbeat of the previous process counts as the new one's, until its next probe fails.
        await wait_until_async(lambda: not any(node.membership.is_live(name) for node in self.nodes.values()))
        resources = AsyncExitStack()
        listener = resources.enter_context(socket.create_server(("127.0.0.1", 0)))
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        directory = self.get_directory(name)
        host, _, zone = self._hosts[name].partition("@")
        record = NodeRecord(
            name=name,
            host=host,
            url=url,
            peer_url=url,
            disk_id=load_disk_id(directory),
            zone=zone or None,
            required_replica_count=self._replicas,
            feature_version=FEATURE_VERSION,
        )
        peers = PeerClient(self._tls.create_client_context())
        membership = Membership(self._store, peers, record, directory)
        storage = StorageService(
            directory,
            self._store,
            membership,
            peers,
            self._list_upload_ids,
            StorageSettings(**self._settings | settings),
        )
        application = web.Application(middlewares=[encode_peer_errors, stall_requests])
        membership.add_routes(application)
        storage.add_routes(application)
        self.add_services(name, application, membership, peers, storage)
        runner = web.AppRunner(application, shutdown_timeout=0.01)
        await runner.setup()
        await web.SockSite(runner, listener, ssl_context=self._tls.create_peer_server_context()).start()
        await membership.start()
        await storage.start()
        for close in (peers.close, membership.close, storage.close, runner.cleanup):
            resources.push_async_callback(close)
        self.nodes[name] = Node(storage, membership, resources)
        await wait_until_async(self._are_views_current, "all nodes to see each other")

    def add_services(self, name, application, membership, peers, storage):
        """A subclass adds its routes to ``application`` here, before the node starts."""

    async def stop_node(self, name):
        await self.nodes.pop(name).resources.aclose()

    async def stop_nodes(self, names):
        await asyncio.gather(*map(self.stop_node, names))

    async def replace_disk(self, name):
        await self.stop_node(name)
        shutil.rmtree(self.get_directory(name))
        await self.start_node(name)

    async def set_state(self, name, state, **changes):
        record = NodeRecord.model_validate_json((await self._store.get(NODE_PREFIX + name)).value)
        await self._store.commit(
            [], build_record_writes(record.model_copy(update={"state": state, **changes}))
        )

    async def apply(self, part):
        return await self._store.commit(part.guards, part.writes) is not None

    async def commit_upload(self, upload):
        stored_object = await self.get_storage(min(self.nodes)).confirm_replicas(upload.plan)
        assert await self.apply(build_commit(stored_object))
        return stored_object

    async def store_upload(self):
        upload = Upload(create_update())
        await upload.send_chunks(self.get_storage(min(self.nodes)))
        await self.commit_upload(upload)
        return upload

    async def wait_for_maintenance(self):
        """Return after several maintenance intervals, observed as the deletion of scratch objects."""
        for _ in range(10):
            scratch = await self.get_storage(min(self.nodes)).store_bytes(b"scratch")
            await self.apply(build_deletion(scratch.object_id))
            await wait_until_async(
                lambda object_id=scratch.object_id: object_id not in self.list_object_ids()
            )

    def get_storage(self, name):
        return self.nodes[name].storage

    def get_directory(self, name):
        return self._directory / name

    def get_disk_id(self, name):
        return load_disk_id(self.get_directory(name))

    def list_holders(self, object_id, index):
        return {path.parent.parent.name for path in self._directory.glob(f"node*/chunks/{object_id}.{index}")}

    def list_indices(self, name, object_id):
        return {int(path.suffix[1:]) for path in self.get_directory(name).glob(f"chunks/{object_id}.*")}

    def list_object_ids(self):
        return {path.stem for path in self._directory.glob("node*/chunks/*")}

    def get_replica_path(self, name, object_id, index):
        return self.get_directory(name) / "chunks" / f"{object_id}.{index}"

    def corrupt_replica(self, name, object_id, index, offset=0):
        with self.get_replica_path(name, object_id, index).open("r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)

    async def _list_upload_ids(self):
        return self.upload_ids

    async def _are_views_current(self):
        for node in self.nodes.values():
            await node.membership.refresh()
        return all(node.membership.is_live(name) for node in self.nodes.values() for name in self.nodes)


async def store_with_delegate(storage, content, delegate):
    async def read_payload(index):
        return content[index * MAX_CHUNK_BYTES :][:MAX_CHUNK_BYTES]

    return await storage.store_chunks(describe_file([content]), read_payload, delegate)
