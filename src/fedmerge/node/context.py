"""The services of one node, and its caches of records that never change."""

import asyncio
from functools import partial
from weakref import WeakValueDictionary

from async_lru import alru_cache

from fedmerge.concurrency import run_paced_computation
from fedmerge.errors import NotFoundError
from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.side_outputs import FileKind, describe_kind
from fedmerge.formats.signatures import Signer
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.view import Membership
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.metadata.batching import BatchingStore
from fedmerge.metadata.transactions import Actor
from fedmerge.node.activity import ClusterActivity
from fedmerge.node.archive.chunk_transfers import ChunkTransfers
from fedmerge.node.availability import VersionAvailability
from fedmerge.node.boot_record import BootRecord
from fedmerge.node.client_addresses import ClientAddresses
from fedmerge.node.clock import ClusterClock
from fedmerge.node.commit_log.service import CommitLogService
from fedmerge.node.config import NodeConfig
from fedmerge.node.descriptors import read_descriptor
from fedmerge.node.executor import ClusterExecutor
from fedmerge.node.history import HistoryService
from fedmerge.node.monitoring.counters import NodeCounters
from fedmerge.node.spec_store import SpecStore
from fedmerge.node.watcher import FederationWatcher
from fedmerge.protocol.operator_messages import VersionOverview
from fedmerge.rounds import status, uploads
from fedmerge.rounds.administration.members import read_token_table
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import TokenTable, Version
from fedmerge.rounds.removal import cleanup
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.retention import read_retention
from fedmerge.rounds.versions import read_version
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.cache import SizeBoundedCache
from fedmerge.storage.records import StoredObject
from fedmerge.storage.service import StorageService
from fedmerge.storage.upload_plan import UploadPlan, plan_upload

# Recorded locations change only by repair, and readers fall back to other replicas.
_LOCATION_TTL_SECONDS = 2
_MAX_CONCURRENT_VERIFICATION_COUNT = 16  # Each one needs its own connections to the peers.
_PLAN_CACHE_BYTES = 128 * 2**20
_PLAN_LIFETIME_SECONDS = 600
_SPOOL_BYTES = 2 * 2**30
_SPOOL_TIMEOUT_SECONDS = 30


class NodeContext:
    def __init__(self, config: NodeConfig, store: BatchingStore, peers: PeerClient) -> None:
        self.config = config
        self.peers = peers
        self.client_addresses = ClientAddresses(config.public_address)
        self.counters = NodeCounters()
        self.signer = Signer(config.tls.identity_file.read_bytes())
        # A renewed file takes effect at the next start, so the expiry is read only now.
        self.certificate_expires_at = config.tls.read_expiry_time()
        record = config.create_node_record().model_copy(
            update={"algorithm_version": NEWEST_ALGORITHM_VERSION}
        )
        self.membership = Membership(store, peers, record, config.data_directory, self.certificate_expires_at)
        self.clock = ClusterClock(
            list_peer_times=self.membership.list_peer_times, is_isolated=self.membership.is_isolated
        )
        self.boot_record = BootRecord(config.data_directory)
        self.repository = Repository(store, self.clock.get_time, lambda: self.clock.is_confirmed)
        self.repository.actor = Actor(f"node:{config.name}", config.address)
        self.activity = ClusterActivity(self.membership, peers)
        self.repository.on_commit = self.activity.report_commit
        self.commit_log = CommitLogService(config, store, self.repository, self.membership, peers)
        self.watcher = FederationWatcher(self.repository, self.activity)
        self.storage = StorageService(
            config.data_directory / "chunks",
            store,
            self.membership,
            peers,
            partial(cleanup.list_upload_ids, self.repository),
        )
        self.availability = VersionAvailability(self.repository, self.storage)
        self.archive_transfers = ChunkTransfers(self.storage, self.membership, peers)
        self.spool_directory = config.data_directory / "spool"
        self.executor = ClusterExecutor(
            config.name, self.membership, peers, self.storage, config.thread_count, self.spool_directory
        )
        self.verification_permits = asyncio.Semaphore(_MAX_CONCURRENT_VERIFICATION_COUNT)
        self.merge_retry_lock = asyncio.Lock()
        self.spool_budget = MemoryBudget(_SPOOL_BYTES, _SPOOL_TIMEOUT_SECONDS)
        # A caller's concurrent commands all write its request log. Without a queue, some would starve.
        self.request_log_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

        self.specs = SpecStore(self.repository, self.storage, self.membership)
        self.history = HistoryService(self.repository, self.storage, self.membership)
        self.get_spec = self.specs.get_spec
        self.get_token_table = alru_cache(64)(self._read_token_table)
        self.get_version = alru_cache(32)(self._read_version)
        self.get_version_overview = alru_cache(None)(self._read_version_overview)
        self.get_file_object = alru_cache(96, ttl=_LOCATION_TTL_SECONDS)(self._read_file_object)
        self._plan_cache = SizeBoundedCache[tuple[str, str], UploadPlan](
            _PLAN_CACHE_BYTES, _PLAN_LIFETIME_SECONDS, UploadPlan.estimate_memory_bytes
        )
        self._plans_in_use = WeakValueDictionary[tuple[str, str], UploadPlan]()
        self._latest_plan_rounds: dict[str, int] = {}  # By federation.

    async def get_upload_plan(self, federation_name: str, upload_id: str) -> UploadPlan:
        key = (federation_name, upload_id)

        async def load_plan() -> tuple[UploadPlan, bool]:
            """Concurrent requests share a plan that the cache has evicted."""
            plan = self._plans_in_use[key] = self._plans_in_use.get(key) or await self._read_upload_plan(*key)
            return plan, True

        return await self._plan_cache.get_or_load(key, load_plan)

    async def read_descriptor(self, federation_name: str, upload_id: str) -> UpdateDescriptor:
        return await read_descriptor(self.repository, self.storage, federation_name, upload_id)

    def list_node_urls(self, names: list[str]) -> tuple[str, ...]:
        return tuple(node.url for node in map(self.membership.get_node, names) if node is not None)

    async def _read_token_table(self, federation_name: str, generation: int) -> TokenTable:
        """Return the table as of ``generation`` or later."""
        table = await read_token_table(self.repository, federation_name)
        assert table.generation >= generation
        return table

    async def _read_version(self, federation_name: str, number: int) -> Version:
        return await read_version(self.repository, federation_name, number)

    async def _read_version_overview(self, federation_name: str, number: int) -> VersionOverview:
        """Return the fields that never change, so without the status and the review."""
        version = await self._read_version(federation_name, number)
        reason = version.rollback_reason
        if version.manifest.restores_version is not None and reason is None:  # An earlier release stored it.
            key = FederationKeys(federation_name).get_outcome_key(version.manifest.round)
            outcome = await self.repository.read_record(key)
            reason = outcome.reason.message if outcome and outcome.reason else None
        return status.describe_version(version.manifest, reason)

    async def _read_file_object(self, federation_name: str, number: int, kind: FileKind) -> StoredObject:
        version = await self.get_version(federation_name, number)
        (await read_retention(self.repository, federation_name)).check_not_removed(number)
        if kind == "model" and version.model_layout is not None:
            return await self.storage.get_composed_object(version.model_layout)
        object_id = version.object_ids.get(kind)
        if object_id is None:
            raise NotFoundError(f"no_{kind}", f"Version {number} has no {describe_kind(kind)}.")
        return await self.storage.get_object(object_id)

    async def _read_upload_plan(self, federation_name: str, upload_id: str) -> UploadPlan:
        federation, upload, descriptor = await asyncio.gather(
            self.repository.read_federation(federation_name),
            uploads.read_upload(self.repository, federation_name, upload_id),
            self.read_descriptor(federation_name, upload_id),
        )
        if upload.round > self._latest_plan_rounds.get(federation_name, 0):
            self._latest_plan_rounds[federation_name] = upload.round
            # A plan keeps its spec in memory, beyond the limit of the specs' cache.
            self._plan_cache.evict_entries(lambda key: key[0] == federation_name)
        spec = await self.get_spec(federation_name, federation.get_upload_spec_digest(upload))
        create_plan = partial(plan_upload, placement_seed=federation_name, member_index=upload.member_index)
        return await run_paced_computation(partial(create_plan, upload_id, spec, descriptor))
