"""Keeps a node's stored list of voters current, and removes retired nodes from etcd."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from typing import NoReturn

from fedmerge.cluster.backup import RESTORE_MARKER_KEY
from fedmerge.cluster.etcd import crl
from fedmerge.cluster.etcd.known_voters import KnownVoters
from fedmerge.cluster.etcd.members import EtcdMember, MemberClient
from fedmerge.errors import FedmergeError
from fedmerge.formats.files import write_file_durably
from fedmerge.membership.records import NodeRecord, list_retired_urls, read_node_records
from fedmerge.metadata.checksums import STATE_FILE_KEY, append_checksum
from fedmerge.metadata.store import MetadataStore
from fedmerge.node.config import NodeConfig, VoterList

logger = logging.getLogger(__name__)

_INTERVAL_SECONDS = 1.0


class VoterListUpdater:
    def __init__(self, config: NodeConfig, client: MemberClient, store: MetadataStore) -> None:
        self._config = config
        self._client = client
        self._store = store
        self._confirmed_nodes: list[NodeRecord] | None = None
        self.known_voters = KnownVoters(config)

    async def update_periodically(self) -> NoReturn:
        source_index = 0
        voters = list(self._config.list_bundle_voters())
        while True:
            with suppress(OSError):  # A disk error keeps the previous URLs.
                voters = self.known_voters.list_urls()
            url = voters[source_index % len(voters)]
            try:
                members = await self.refresh(url)
                if (nodes := await self._read_confirmed_nodes()) is not None:
                    self.known_voters.store_current([member.url for member in members], nodes)
                    await self._remove_retired_member(url, members, nodes)
                    if self._config.etcd_url is not None:
                        self._revoke_certificates(members, nodes)
            except (FedmergeError, OSError) as error:
                logger.debug("Cannot read the etcd members from %s: %s", url, error)
                source_index += 1
            await asyncio.sleep(_INTERVAL_SECONDS)

    async def refresh(self, url: str) -> list[EtcdMember]:
        await self._client.gateway.confirm_current(url)
        _, raft_index = await self._client.get_status(url)
        members = await self._client.list_members(url)
        voters = tuple(sorted(member.url for member in members if not member.is_learner))
        stored = self._config.load_voter_list()
        # The stored index can be higher, if it is from before a restore or a forced quorum.
        if voters != stored.voters or stored.raft_index == 0:
            content = VoterList(voters=voters, raft_index=raft_index).model_dump_json().encode()
            write_file_durably(self._config.voter_list_path, append_checksum(STATE_FILE_KEY, content))
        return members

    async def _read_confirmed_nodes(self) -> list[NodeRecord] | None:
        """Return the node records, or None if an unfinished restore may still have to update them."""
        nodes = await read_node_records(self._store)
        # The second listing detects a restore that finished between the first one and the marker's read.
        if nodes != self._confirmed_nodes and (
            await self._store.get(RESTORE_MARKER_KEY) or nodes != await read_node_records(self._store)
        ):
            return None
        self._confirmed_nodes = nodes
        return nodes

    def _revoke_certificates(self, members: Sequence[EtcdMember], nodes: Sequence[NodeRecord]) -> None:
        """Spare a retired voter until its member is removed, because the quorum can need it."""
        voting_urls = list_retired_urls(nodes) & {member.url for member in members}
        serials = {serial for node in nodes for serial in node.revoked_serials}
        for node in nodes:
            if not node.is_member and node.etcd_url not in voting_urls:
                serials.update(node.certificate_serials)
        if serials != crl.read_revoked_serials(self._config):
            crl.write_revoked_serials(self._config, serials)

    async def _remove_retired_member(
        self, url: str, members: Sequence[EtcdMember], nodes: Sequence[NodeRecord]
    ) -> None:
        retired_urls = list_retired_urls(nodes)
        for member in members:
            if member.url not in retired_urls:
                continue
            remaining = [other.url for other in members if other != member and not other.is_learner]
            # The retired voter may still be running, and be needed for the quorum.
            if len(await self._client.gateway.find_current_members(remaining)) > len(remaining) // 2:
                logger.info("Removing the etcd member %s of a retired node", member.url)
                await self._client.remove_member(url, member.member_id)
                return
