"""The nodes that may be voters although this node's log does not say so. Admission needs their reports.

Before a new voter joins, each voter that it reaches stores its URL here. Each URL has the node's
``membership_change_count``, which is odd once it is retired, so the higher of two counts is the later one.
"""

import logging
from collections.abc import Collection, Iterable, Mapping, Sequence

from pydantic import TypeAdapter, ValidationError

from fedmerge.errors import IntegrityError
from fedmerge.formats.files import write_file_durably
from fedmerge.membership.records import NodeRecord
from fedmerge.metadata.checksums import STATE_FILE_KEY, append_checksum, verify_checksum
from fedmerge.node.config import NodeConfig
from fedmerge.node.revocations import load_record

logger = logging.getLogger(__name__)

_CHANGE_COUNTS = TypeAdapter(dict[str, int])


class KnownVoters:
    """Includes the voters of the revocation record, which outlasts the data directory."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._path = config.data_directory / "etcd-known-voters.json"
        self._stored_counts: dict[str, int] = {}
        try:
            content = verify_checksum(STATE_FILE_KEY, self._path.read_bytes())
            self._stored_counts = _CHANGE_COUNTS.validate_json(content)
        except FileNotFoundError:
            pass
        except (IntegrityError, ValidationError):
            logger.warning("The list of known voters %s is damaged, and is ignored", self._path)
        record = load_record(config.revocation_file)
        self._recorded_nodes = list(record.nodes.values()) if record else []
        self._counts = merge_change_counts(self._stored_counts, _get_change_counts(self._recorded_nodes))

    def get_change_counts(self) -> dict[str, int]:
        return self._counts

    def list_urls(self) -> list[str]:
        """Return the stored voter list, followed by the other nodes that may be voters."""
        voters = self._config.load_voter_list().voters
        return [*voters, *sorted(select_member_urls(self._counts).difference(voters))]

    def list_assumable_urls(self) -> list[str]:
        """Return the URLs that ``--assume-lost`` accepts. A restored voter stays one until it is retired."""
        recorded_urls = (node.etcd_url for node in self._recorded_nodes if node.is_member and node.etcd_url)
        return list(dict.fromkeys((*self.list_urls(), *recorded_urls)))

    def add_urls(self, urls: Collection[str]) -> None:
        if not self._counts.keys() >= set(urls):
            self._save_counts(dict.fromkeys(urls, 0) | self._counts)

    def store_current(self, member_urls: Iterable[str], nodes: Sequence[NodeRecord]) -> None:
        """Adopt etcd's ``member_urls`` and the metadata's ``nodes``."""
        registered_urls = {node.etcd_url for node in nodes if node.is_member}
        counts = {}
        for url, count in self._counts.items():
            if url not in registered_urls:
                # A recovery can lose a node's record, and the operator cannot retire that node then.
                counts[url] = count | 1 if nodes else count
            elif count % 2 == 0:
                counts[url] = count
        self._save_counts(counts | dict.fromkeys(member_urls, 0) | _get_change_counts(nodes))

    def _save_counts(self, counts: dict[str, int]) -> None:
        if counts != self._stored_counts:
            write_file_durably(self._path, append_checksum(STATE_FILE_KEY, _CHANGE_COUNTS.dump_json(counts)))
        self._counts = self._stored_counts = counts


def merge_change_counts(*sources: Mapping[str, int]) -> dict[str, int]:
    return {url: max(other.get(url, 0) for other in sources) for source in sources for url in source}


def select_member_urls(change_counts: Mapping[str, int]) -> set[str]:
    return {url for url, count in change_counts.items() if count % 2 == 0}


def _get_change_counts(nodes: Iterable[NodeRecord]) -> dict[str, int]:
    """Omit a node that has not started in this etcd cluster, because it has no log of it."""
    return {
        node.etcd_url: node.membership_change_count
        for node in sorted(nodes, key=lambda node: node.is_member)
        if node.etcd_url and ((node.disk_id and not node.is_restored) or not node.is_member)
    }
