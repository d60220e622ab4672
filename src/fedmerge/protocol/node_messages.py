"""The JSON documents with which the operator changes the set of nodes."""

import ipaddress
import re
from typing import Annotated, Literal
from urllib.parse import urlsplit

from pydantic import AfterValidator, Field, StringConstraints

from fedmerge.formats.credentials import Endpoint
from fedmerge.formats.schema import Digest, Identifier, Schema

NodeStateName = Literal["active", "draining", "lost", "removed"]

MAX_REPLICA_COUNT = 5
ReplicaCount = Annotated[int, Field(ge=2, le=MAX_REPLICA_COUNT)] | Literal["auto"]

HOSTNAME_PATTERN = re.compile(r"[a-z0-9][a-z0-9-]{0,62}(\.[a-z0-9][a-z0-9-]{0,62})*")

_MAX_ETCD_PORT = 65533  # A voter also uses the next two ports.


def _check_node_url(url: str) -> str:
    parts = urlsplit(url)
    if parts.port == 0:  # Reading ``port`` raises ValueError for any other invalid value.
        raise ValueError("the port is 0")
    if not HOSTNAME_PATTERN.fullmatch(host := parts.hostname or ""):
        try:
            ipaddress.ip_address(host.replace("%", " "))  # A scope id may hold any text.
        except ValueError:
            raise ValueError(f"the host {host!r} is not a DNS name or an IP address") from None
    return url


def _check_etcd_port(url: str) -> str:
    if (port := urlsplit(url).port) is None or port > _MAX_ETCD_PORT:
        raise ValueError(f"the port is {port}; expected 1 to {_MAX_ETCD_PORT}")
    return url


NodeUrl = Annotated[Endpoint, AfterValidator(_check_node_url)]

# A positive integer below 2^159 (RFC 5280), in hexadecimal without leading zeros.
Serial = Annotated[str, StringConstraints(pattern=r"^([1-9a-f][0-9a-f]{0,38}|[1-7][0-9a-f]{39})$")]


class NewNode(Schema):
    """``etcd_url`` is set for a voter.

    ``revoked_serials`` is set if a retired node has the name, and lists that node's certificates.
    """

    url: NodeUrl
    peer_url: NodeUrl
    etcd_url: Annotated[NodeUrl, AfterValidator(_check_etcd_port)] | None = None
    zone: Identifier | None = Field(default=None, exclude_if=lambda value: value is None)
    revoked_serials: tuple[Serial, ...] | None = Field(default=None, exclude_if=lambda value: value is None)


class ChangeNodeState(Schema):
    state: NodeStateName


class CertificateSerials(Schema):
    """The serial numbers of a node's certificates."""

    serials: tuple[Serial, ...]


class Topology(Schema):
    """``zones`` has the zone of each node, and ``replicas`` is the number of replicas before a receipt.

    ``auto`` is 3 while more than three hosts are active, and 2 otherwise. A request omits what stays.
    """

    zones: dict[Identifier, Identifier | None] = Field(default_factory=dict)
    replicas: ReplicaCount | None = None


class FaultTolerance(Schema):
    """How many hosts or zones can fail at once, as the cluster is configured and as it is now.

    Up to ``survivable_count``, service continues. Up to ``lossless_count``, no stored chunk is lost.
    ``limited_by`` has what falls short: ``replicas``, ``voters``, ``writable_nodes`` or ``commit_logs``.
    """

    failure: Literal["host", "zone"]
    configured_count: int
    survivable_count: int
    lossless_count: int
    limited_by: tuple[str, ...]


REPAIR_SPEC_KEY = "spec"
"""A repair sends a spec as a safetensors file, whose only tensor has this key and the canonical JSON."""


class RepairedObject(Schema):
    """``kind`` is ``spec``, ``update`` for ``member``'s upload in ``round``, or a file of ``version``."""

    federation: Identifier
    kind: str
    version: int | None = None
    round: int | None = None
    member: Identifier | None = None
    restored_chunk_count: int


class FileRepair(Schema):
    """``objects`` all have the file's ``digest``, which for an update is the one in its receipt."""

    digest: Digest
    objects: tuple[RepairedObject, ...]


class NodeListQuery(Schema):
    """A new ``verification_id`` makes each node hash its new and changed replicas before any counts."""

    verification_id: str | None = Field(default=None, min_length=1, max_length=64)


class NodeDetail(Schema):
    """``is_voting`` is true if the node's etcd member serves linearizable reads."""

    name: str
    state: NodeStateName
    is_live: bool
    etcd_url: str | None
    is_voting: bool
    replica_count: int
    free_bytes: int | None
    zone: str | None = None
    commit_log_error: str | None = Field(default=None, exclude_if=lambda value: value is None)


class NodeList(Schema):
    """``retired_voter_urls`` still count toward etcd's quorum, although no voter's record has them.

    With ``is_voter_change_pending``, the coordinator is about to promote or demote a node.
    """

    nodes: tuple[NodeDetail, ...]
    under_replicated_chunk_count: int
    unavailable_chunk_count: int
    retired_voter_urls: tuple[str, ...] = Field(default=(), exclude_if=lambda value: not value)
    is_voter_change_pending: bool = Field(default=False, exclude_if=lambda value: not value)
