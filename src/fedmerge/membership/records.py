"""The node records in the metadata store."""

from collections.abc import Iterable, Sequence
from enum import StrEnum
from typing import Literal, Self

from fedmerge.errors import ConflictError
from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.store import (
    Delete,
    Guard,
    Listing,
    MetadataStore,
    PrefixUnchanged,
    Put,
    ValueEquals,
    Write,
)
from fedmerge.metadata.transactions import StoreTransaction

NODE_PREFIX = "nodes/"
# Holds a node's disk id exactly while the node is active, so that one comparison checks both.
_ACTIVE_DISK_PREFIX = "active-disks/"

ReplicaSetting = int | Literal["auto"]


class NodeState(StrEnum):
    ACTIVE = "active"  # Accepts new replicas.
    DRAINING = "draining"  # Serves its replicas while they are copied elsewhere, and accepts no new ones.
    LOST = "lost"  # The operator declared its data gone.
    REMOVED = "removed"  # Left the cluster after a drain.


class NodeRetiredError(ConflictError):
    """A node has the certificate of a lost or removed node."""

    def __init__(self, name: str) -> None:
        super().__init__(
            "node_retired",
            f"Node {name} was removed or declared lost. To use it again, "
            "install the bundle that `fedmerge cluster add-node` writes.",
        )


class NodeRecord(StoredRecord):
    """``host`` is the failure domain: the replicas of a chunk belong on different hosts.

    ``url`` is the public API and ``peer_url`` the internal one. ``disk_id`` changes when the node starts
    with an empty data directory, which invalidates every replica recorded with the previous id.
    ``etcd_url`` is the client URL of the node's etcd member, if it is a voter. ``algorithm_version`` is the
    newest that the node's release implements, as of its last start. Nodes with the same ``memory_scope``
    share one memory limit.

    ``zone`` is the node's site. ``required_replica_count`` is the cluster's number of replicas before a
    receipt, and equal in all members' records. A node's configuration gives both only their first value;
    ``ignores_configured_zone`` keeps a zone that the operator has cleared from returning.
    ``disk_bytes`` is the size of the replicas' volume, as of the node's last start.

    ``generation`` counts the retired nodes that had the same name, and ``revoked_serials`` are their
    ``certificate_serials``: those with which a node has started, and those that the operator has registered.
    ``replaced_disk_ids`` are the earlier disks of this generation.
    ``is_restored`` marks a voter that has not started since the restore of this record.

    ``candidate_url`` is the ``etcd_url`` that the node has while it votes. ``voter_change_count`` counts its
    promotions and demotions; after the first, its configuration no longer decides whether it votes.
    ``feature_version`` is that of the node's release, as of its last start.
    """

    name: str
    host: str
    url: str
    peer_url: str
    disk_id: str
    state: NodeState = NodeState.ACTIVE
    etcd_url: str | None = None
    algorithm_version: int | None = None
    release: str | None = None
    memory_scope: str | None = None
    generation: int = 0
    certificate_serials: tuple[str, ...] = ()
    revoked_serials: tuple[str, ...] = ()
    replaced_disk_ids: tuple[str, ...] = ()
    is_restored: bool = False
    zone: str | None = None
    required_replica_count: ReplicaSetting | None = None
    disk_bytes: int | None = None
    candidate_url: str | None = None
    voter_change_count: int = 0
    feature_version: int = 0
    ignores_configured_zone: bool = False

    @property
    def is_member(self) -> bool:
        """Whether the node still belongs to the cluster, so that its replicas count."""
        return self.state in (NodeState.ACTIVE, NodeState.DRAINING)

    @property
    def is_voter(self) -> bool:
        return self.is_member and self.etcd_url is not None

    @property
    def is_spare(self) -> bool:
        """Whether the node can be promoted to a voter."""
        return self.state is NodeState.ACTIVE and self.etcd_url is None and self.candidate_url is not None

    @property
    def vote_sequence_number(self) -> int:
        """Increases whenever ``is_voter`` changes, and is even exactly for a voter."""
        return 2 * (self.generation + self.voter_change_count) + (not self.is_voter)

    def toggle_vote(self) -> Self:
        """Return a voter's record as a spare, or a spare's as a voter."""
        etcd_url = None if self.etcd_url else self.candidate_url
        return self.model_copy(
            update={"etcd_url": etcd_url, "voter_change_count": self.voter_change_count + 1}
        )

    @property
    def may_have_replicas(self) -> bool:
        """A node without a ``disk_id`` has never started."""
        return self.is_member and bool(self.disk_id)

    @property
    def membership_change_count(self) -> int:
        """How often the name was retired or added again."""
        return 2 * self.generation + (not self.is_member)

    @property
    def known_serials(self) -> tuple[str, ...]:
        return self.revoked_serials + self.certificate_serials

    def add_serials(self, serials: Iterable[str]) -> Self:
        """Return a copy whose retirement also revokes ``serials``."""
        new_serials = sorted(set(serials).difference(self.known_serials))
        return self.model_copy(update={"certificate_serials": (*self.certificate_serials, *new_serials)})

    def accepts_certificate(self, serial: str) -> bool:
        return self.is_member and serial not in self.revoked_serials


def require_active_node(name: str, disk_id: str) -> Guard:
    """Build the guard "node ``name`` is active and has the disk ``disk_id``"."""
    return ValueEquals(_ACTIVE_DISK_PREFIX + name, disk_id.encode())


def build_record_writes(record: NodeRecord) -> list[Write]:
    disk_key = _ACTIVE_DISK_PREFIX + record.name
    return [
        Put(NODE_PREFIX + record.name, record.model_dump_json().encode()),
        Put(disk_key, record.disk_id.encode()) if record.state is NodeState.ACTIVE else Delete(disk_key),
    ]


def decode_records(listing: Listing) -> list[NodeRecord]:
    return unify_zone_spellings([NodeRecord.decode_stored(entry.value) for entry in listing.entries])


def unify_zone_spellings(records: Sequence[NodeRecord]) -> list[NodeRecord]:
    """Zone names that differ only in letter case are one zone, which is spelled as by its first member."""
    spellings: dict[str, str] = {}
    for record in sorted(records, key=lambda record: not record.is_member):
        spellings.setdefault((record.zone or "").lower(), record.zone or "")
    return [
        record.model_copy(update={"zone": spellings[record.zone.lower()]}) if record.zone else record
        for record in records
    ]


def list_retired_urls(nodes: Sequence[NodeRecord]) -> set[str]:
    """Return each ``etcd_url`` that only lost or removed ``nodes`` have."""
    member_urls = {node.etcd_url for node in nodes if node.is_member}
    return {node.etcd_url for node in nodes if node.etcd_url and node.etcd_url not in member_urls}


async def read_node_records(store: MetadataStore) -> list[NodeRecord]:
    return decode_records(await store.list_prefix(NODE_PREFIX))


async def read_guarded_records(store: MetadataStore, transaction: StoreTransaction) -> list[NodeRecord]:
    """Return the node records, and let ``transaction`` commit only while they are unchanged."""
    listing = await store.list_prefix(NODE_PREFIX)
    transaction.include_operations([PrefixUnchanged(NODE_PREFIX, listing.revision)], [])
    return decode_records(listing)


async def check_not_retired(store: MetadataStore, name: str, serial: str) -> None:
    for node in await read_node_records(store):
        if node.name == name and not node.accepts_certificate(serial):
            raise NodeRetiredError(name)
