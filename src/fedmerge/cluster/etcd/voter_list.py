"""Keeps a node's voter list current, and makes etcd's members and revocations follow the records."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from typing import NoReturn

from fedmerge.cluster.etcd import crl, permit
from fedmerge.cluster.etcd.known_voters import KnownVoters, select_member_urls
from fedmerge.cluster.etcd.members import EtcdMember, MemberClient
from fedmerge.cluster.etcd.removal import MemberRemover
from fedmerge.cluster.recovery.loading import RESTORE_MARKER_KEY
from fedmerge.errors import FedmergeError
from fedmerge.membership.records import NodeRecord, list_retired_urls, read_node_records
from fedmerge.metadata.store import MetadataStore
from fedmerge.node.config import EtcdConfig, NodeConfig, VoterList

logger = logging.getLogger(__name__)

_INTERVAL_SECONDS = 1.0


class VoterListUpdater:
    """``is_voter`` tells whether this node should vote, and ``is_connected`` whether etcd answers."""

    def __init__(self, config: NodeConfig, client: MemberClient, store: MetadataStore) -> None:
        assert isinstance(config.metadata, EtcdConfig)
        self._config = config
        self._client = client
        self._store = store
        self._confirmed_nodes: list[NodeRecord] | None = None
        self._remover = MemberRemover(client, config.metadata.voter_timeout_seconds)
        self.known_voters = KnownVoters(config)
        self.is_voter = config.etcd_url is not None or config.candidate_url in select_member_urls(
            self.known_voters.get_change_counts()
        )
        self.is_connected = False

    async def update_periodically(self) -> NoReturn:
        source_index = 0
        voters = list(self._config.list_bundle_voters())
        while True:
            with suppress(OSError):  # A disk error keeps the previous URLs.
                voters = self.known_voters.list_urls()
            url = voters[source_index % len(voters)]
            try:
                members = await self.refresh(url)
                if (nodes := await self.read_confirmed_nodes()) is not None:
                    self.known_voters.store_current([member.url for member in members], nodes)
                if nodes:
                    self.revoke_certificates(members, nodes)
                    await self._remover.remove_surplus_member(members, nodes)
                self.is_connected = True
            except (FedmergeError, OSError) as error:
                self.is_connected = False
                logger.debug("Cannot read the etcd members from %s: %s", url, error)
                source_index += 1
            await asyncio.sleep(_INTERVAL_SECONDS)

    async def refresh(self, url: str) -> list[EtcdMember]:
        await self._client.gateway.confirm_current(url)
        _, raft_index = await self._client.get_status(url)
        members = await self._client.list_members(url)
        voters = tuple(sorted(member.url for member in members if not member.is_learner))
        permit.delete_permit(self._config)
        stored = self._config.load_voter_list()
        # The stored index can be higher, if it is from before a restore or a forced quorum.
        if voters != stored.voters or stored.raft_index == 0:
            self._config.save_voter_list(VoterList(voters=voters, raft_index=raft_index))
        return members

    async def read_confirmed_nodes(self) -> list[NodeRecord] | None:
        """Return the node records, or None if an unfinished restore may still have to update them."""
        nodes = await read_node_records(self._store)
        # The second listing detects a restore that finished between the first one and the marker's read.
        if nodes != self._confirmed_nodes and (
            await self._store.get(RESTORE_MARKER_KEY) or nodes != await read_node_records(self._store)
        ):
            return None
        self._confirmed_nodes = nodes
        changed = [node for node in nodes if node.name == self._config.name and node.voter_change_count]
        self.is_voter = (changed[0] if changed else self._config).etcd_url is not None
        return nodes

    def revoke_certificates(self, members: Sequence[EtcdMember], nodes: Sequence[NodeRecord]) -> None:
        voting_urls = list_retired_urls(nodes) & {member.url for member in members}
        crl.update_revoked_serials(self._config, crl.select_revoked_serials(nodes, voting_urls))
