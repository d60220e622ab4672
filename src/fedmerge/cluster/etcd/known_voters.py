"""The nodes that may be voters although this node's log does not say so. Admission needs their reports.

Before a new voter joins, each voter that it reaches stores its URL here. Each URL has the node's
``vote_sequence_number``, which is odd while it is no voter, so the higher of two counts is the later one.
A copy lies outside the data directory, and outlasts a disk that is replaced or rolled back.
"""

import logging
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from pydantic import TypeAdapter, ValidationError

from fedmerge.errors import IntegrityError
from fedmerge.formats.files import write_file_durably
from fedmerge.membership.records import NodeRecord
from fedmerge.metadata.checksums import STATE_FILE_KEY, append_checksum, verify_checksum
from fedmerge.node.config import NodeConfig

logger = logging.getLogger(__name__)

_CHANGE_COUNTS = TypeAdapter(dict[str, int])


class _CountsFile:
    def __init__(self, path: Path, checksum_key: str) -> None:
        self._path = path
        self._checksum_key = checksum_key
        self.counts: dict[str, int] = {}
        try:
            self.counts = _CHANGE_COUNTS.validate_json(verify_checksum(checksum_key, path.read_bytes()))
        except FileNotFoundError:
            pass
        except (IntegrityError, ValidationError):
            logger.warning(
                "The list of known voters %s is damaged or another cluster's, and is ignored", path
            )

    def save_counts(self, counts: dict[str, int]) -> None:
        if counts != self.counts:
            content = append_checksum(self._checksum_key, _CHANGE_COUNTS.dump_json(counts))
            write_file_durably(self._path, content)
            self.counts = counts


class KnownVoters:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._file = _CountsFile(config.data_directory / "etcd-known-voters.json", STATE_FILE_KEY)
        # With the CA as the key, a new cluster on this host ignores the copy.
        authority = config.tls.ca_file.read_bytes().hex()
        self._copy = _CountsFile(config.revocation_file.with_name("known-voters.json"), authority)
        self._counts = merge_change_counts(self._file.counts, self._copy.counts)

    def get_change_counts(self) -> dict[str, int]:
        return self._counts

    def list_urls(self) -> list[str]:
        """Return the stored voter list, followed by the other nodes that may be voters."""
        voters = self._config.load_voter_list().voters
        return [*voters, *sorted(select_member_urls(self._counts).difference(voters))]

    def replace_urls(self, urls: Iterable[str], lost_urls: Iterable[str]) -> None:
        """Make ``urls`` the only voters, for a new etcd cluster. The former ones stay known."""
        former_counts = {
            url: self._counts.get(url, 0) | 1 for url in (*self.list_urls(), *self._counts, *lost_urls)
        }
        self._save_counts(former_counts | dict.fromkeys(urls, 0))

    def add_urls(self, urls: Collection[str]) -> None:
        if not self._counts.keys() >= set(urls):
            self._save_counts(dict.fromkeys(urls, 0) | self._counts)

    def store_current(self, member_urls: Iterable[str], nodes: Sequence[NodeRecord]) -> None:
        """Adopt etcd's ``member_urls`` and the metadata's ``nodes``."""
        registered_urls = {node.etcd_url for node in nodes if node.is_member}
        counts = {node.etcd_url: 1 for node in nodes if node.etcd_url and node.is_restored}
        # A recovery can lose a node's record, and the operator cannot retire that node then.
        counts |= {
            url: count | 1 if nodes and url not in registered_urls else count
            for url, count in self._counts.items()
        }
        self._save_counts(counts | dict.fromkeys(member_urls, 0) | _get_change_counts(nodes))

    def _save_counts(self, counts: dict[str, int]) -> None:
        self._file.save_counts(counts)
        self._counts = counts
        with suppress(OSError):  # The next call tries again.
            self._copy.save_counts(counts)


def merge_change_counts(*sources: Mapping[str, int]) -> dict[str, int]:
    return {url: max(other.get(url, 0) for other in sources) for source in sources for url in source}


def select_member_urls(change_counts: Mapping[str, int]) -> set[str]:
    return {url for url, count in change_counts.items() if count % 2 == 0}


def _get_change_counts(nodes: Iterable[NodeRecord]) -> dict[str, int]:
    """Omit a node that has not started in this etcd cluster, because it has no log of it."""
    return {
        url: node.vote_sequence_number
        for node in sorted(nodes, key=lambda node: node.is_member)
        if (url := node.etcd_url or (node.candidate_url if node.voter_change_count else None))
        and ((node.disk_id and not node.is_restored) or not node.is_voter)
    }
