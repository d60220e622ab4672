"""The operator's side of adding, draining and retiring nodes."""

import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from fedmerge.client import OperatorClient
from fedmerge.cluster.provisioning import ClusterDirectory, NodeLocation
from fedmerge.errors import ConflictError, NotFoundError
from fedmerge.membership.transitions import has_too_few_voters
from fedmerge.node.config import NodeConfig
from fedmerge.protocol.node_messages import (
    CertificateSerials,
    ChangeNodeState,
    NewNode,
    NodeDetail,
    NodeList,
    NodeStateName,
)

_POLL_INTERVAL_SECONDS = 0.5
_UNAVAILABLE_TIMEOUT_SECONDS = 15.0  # A repair may find a replica that is quarantined or unrecorded.


class Revocation(NamedTuple):
    """``is_complete`` is true if ``serials`` are known to be all that were issued for the node."""

    serials: tuple[str, ...]
    is_complete: bool


class NodeAdministration:
    def __init__(self, client: OperatorClient) -> None:
        self._transport = client.transport

    def list_nodes(self) -> NodeList:
        return self._transport.fetch_document("list_nodes", NodeList)

    def get_node(self, name: str) -> NodeDetail:
        nodes = {node.name: node for node in self.list_nodes().nodes}
        if name not in nodes:
            message = f"Node {name!r} does not exist. The nodes are: {', '.join(nodes)}."
            raise NotFoundError("node_not_found", message)
        return nodes[name]

    def add_node(self, directory: ClusterDirectory, location: NodeLocation, is_voter: bool) -> Path:
        """Write the node's bundle, register the node, and return the path of its configuration."""
        nodes = self.list_nodes().nodes
        directory.delete_permits()
        members = [node for node in nodes if _is_member(node)]
        voter_urls = [node.etcd_url for node in members if node.etcd_url]
        if not voter_urls:
            raise ConflictError("embedded_metadata", "A cluster on SQLite has a fixed set of nodes.")
        if any(node.name == location.name for node in members):
            raise ConflictError("node_exists", f"Node {location.name} is already in the cluster.")
        is_retired = any(node.name == location.name for node in nodes)
        revoked_serials = directory.record_issued_serials(location.name).serials if is_retired else None
        self._register_node(directory.add_bundle(location, voter_urls, is_voter), revoked_serials)
        self._register_serials(directory, location.name)
        return directory.get_config_path(location.name)

    def retire_node(
        self, directory: ClusterDirectory, name: str, state: NodeStateName
    ) -> tuple[NodeDetail, Revocation]:
        """Also revoke the certificates that only ``directory`` knows. The call can be repeated."""
        config_path = directory.get_config_path(name)
        is_registered = any(node.name == name for node in self.list_nodes().nodes)
        if state == "lost" and not is_registered and config_path in directory.list_config_paths():
            self._register_node(NodeConfig.load(config_path))  # A recovery has lost its record.
        node = self.change_state(name, state)
        return node, self._register_serials(directory, name)

    def change_state(self, name: str, state: NodeStateName) -> NodeDetail:
        self.get_node(name)
        self._transport.send_request("change_node_state", ChangeNodeState(state=state), node=name)
        return self.get_node(name)

    def drain_node(self, name: str, on_progress: Callable[[int, int], None]) -> NodeDetail:
        """Return once every replica of the node has been copied elsewhere."""
        node = self.change_state(name, "draining")
        total_count = node.replica_count
        while node.replica_count:
            if node.state != "draining":
                raise ConflictError(
                    "invalid_node_state", f"Node {name} became {node.state} during the drain."
                )
            on_progress(total_count - node.replica_count, total_count)
            time.sleep(_POLL_INTERVAL_SECONDS)
            node = self.get_node(name)
        return node

    def wait_until_healthy(self, on_wait: Callable[[str], None]) -> NodeList:
        """Return once any one node may stop: all answer, all voters vote, and two hosts hashed every chunk.

        ``on_wait`` receives each new cause of the wait.
        Raise ``ConflictError`` if all else is healthy, and some chunk still has no replica or the quorum
        needs every voter.
        """
        deadline = time.monotonic() + _UNAVAILABLE_TIMEOUT_SECONDS
        query, previous_cause = {"verification_id": uuid.uuid4().hex}, ""
        while True:
            listing = self._transport.fetch_document("list_nodes", NodeList, query=query)
            if cause := _describe_wait_cause(listing):
                deadline = time.monotonic() + _UNAVAILABLE_TIMEOUT_SECONDS
                if cause != previous_cause:
                    on_wait(cause)
            elif not listing.unavailable_chunk_count:
                _check_voter_redundancy(listing)
                return listing
            elif time.monotonic() >= deadline:
                raise ConflictError(
                    "data_unavailable",
                    f"All nodes answer, but {listing.unavailable_chunk_count} chunks have no replica. "
                    "Put back any disk that was replaced.",
                )
            previous_cause = cause
            time.sleep(_POLL_INTERVAL_SECONDS)

    def _register_node(self, config: NodeConfig, revoked_serials: tuple[str, ...] | None = None) -> None:
        request = NewNode(
            url=config.url,
            peer_url=config.peer_url,
            etcd_url=config.etcd_url,
            zone=config.zone,
            revoked_serials=revoked_serials,
        )
        self._transport.send_request("add_node", request, node=config.name)

    def _register_serials(self, directory: ClusterDirectory, name: str) -> Revocation:
        """Send the serials in ``directory`` to the cluster, and return what the node's retirement revokes."""
        issued = directory.read_issued_serials(name)
        request = CertificateSerials(serials=issued.serials)
        known = self._transport.fetch_document("add_node_serials", CertificateSerials, request, node=name)
        # A serial that only the cluster knows shows that ``directory`` is an outdated copy.
        return Revocation(known.serials, issued.is_complete and {*known.serials} == {*issued.serials})


def _check_voter_redundancy(listing: NodeList) -> None:
    """Raise unless etcd keeps its quorum without any one voter."""
    voter_names = [node.name for node in listing.nodes if node.is_voting]
    if has_too_few_voters(len(voter_names)):
        raise ConflictError(
            "too_few_voters",
            f"All nodes are healthy, but etcd's quorum needs every voter: {', '.join(voter_names)}. "
            "Before you stop one, add voters with `fedmerge cluster add-node --voter` until there are three.",
        )


def _describe_wait_cause(listing: NodeList) -> str:
    """Return an empty string if all nodes are healthy and no chunk is under-replicated."""
    causes = [f"No voter has the etcd member {url}." for url in listing.retired_voter_urls]
    if listing.is_voter_change_pending:
        causes.append("The voters are being redistributed.")
    for node in filter(_is_member, listing.nodes):
        if not node.is_live:
            causes.append(f"Node {node.name} does not answer.")
        elif node.etcd_url and not node.is_voting:
            causes.append(f"The etcd member of node {node.name} does not vote.")
        elif node.commit_log_error:
            causes.append(f"The commit log of node {node.name} fails: {node.commit_log_error}")
    if not causes and listing.under_replicated_chunk_count:
        return (
            "Some chunks are not verified on two hosts. The nodes hash and repair their replicas, "
            "which needs two hosts with working disks and free space."
        )
    return " ".join(causes)


def _is_member(node: NodeDetail) -> bool:
    return node.state in ("active", "draining")
