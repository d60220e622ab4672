"""The voters according to a member's own disk: its latest snapshot file, and the log's later entries."""

import asyncio
import json
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c

from fedmerge.cluster.etcd.process import derive_client_url
from fedmerge.cluster.etcd.wal import LogPosition, LogSummary, UnreadableLogError, parse_message, read_log
from fedmerge.formats.schema import Schema

VoterSet = dict[str, int]  # Member ids by client URL.
_Members = dict[int, dict[str, Any]]  # etcd's JSON attributes by member id.

_REMOVE_MEMBER, _UPDATE_MEMBER = 1, 2
_CHANGE_FIELDS = {1: 0, 2: 0, 3: 0, 4: b""}  # request id, type, member id, JSON attributes
_SNAPSHOT_FILE_FIELDS = {1: 0, 2: b""}  # crc, snapshot
_SNAPSHOT_FIELDS = {1: b"", 2: b""}  # JSON of etcd's version 2 store, metadata


class LogMembership(Schema):
    """``voter_sets`` are the voters at the log's commit index, and after each later change.

    The member campaigns with the first. ``removed_ids`` are the members whose removal is committed.
    With ``ends_with_change``, the log's last entry is a change of the members. ``term`` is the latest that
    the member has seen, which can exceed that of its last entry.
    """

    cluster_id: int
    member_id: int
    voter_sets: tuple[VoterSet, ...]
    removed_ids: frozenset[int]
    ends_with_change: bool = False
    term: int = 0

    @property
    def is_voter(self) -> bool:
        return any(self.member_id in voters.values() for voters in self.voter_sets)

    @property
    def may_hold_only_copy(self) -> bool:
        """A learner counts for the commit only of the entries after its promotion."""
        is_committed_voter = self.member_id in self.voter_sets[0].values()
        return is_committed_voter or (self.is_voter and not self.ends_with_change)

    def has_seen_member(self, member_id: int) -> bool:
        return member_id in self.removed_ids or any(member_id in ids.values() for ids in self.voter_sets)


class LogState(NamedTuple):
    position: LogPosition
    membership: LogMembership


class LogReader:
    """Runs ``read_log_state`` on a thread, and again only after a log file has changed."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._lock = asyncio.Lock()
        self._modification_times: dict[Path, int] = {}
        self._state: LogState | None = None

    async def read_state(self, uses_cache: bool = True) -> LogState | None:
        is_shared = self._lock.locked()  # Otherwise callers would queue up while etcd keeps writing.
        async with self._lock:
            times = {path: path.stat().st_mtime_ns for path in self._directory.glob("member/wal/*.wal")}
            is_cached = self._modification_times and (is_shared or times == self._modification_times)
            if not (uses_cache and is_cached):
                self._modification_times = {}
                self._state = await asyncio.to_thread(read_log_state, self._directory)
                self._modification_times = times
            return self._state


def read_log_state(directory: Path) -> LogState | None:
    """Return ``None`` if the member in ``directory`` has no log. Raise if it has one that is unreadable."""
    try:
        paths = {int(path.stem.partition("-")[2], 16): path for path in directory.glob("member/snap/*.snap")}
        for snapshot_index in sorted(paths, reverse=True):
            # A power loss can tear the file. etcd ignores it until the log records and commits its index.
            log = read_log(directory, snapshot_index)
            if log and snapshot_index <= log.snapshot_position[1]:
                return _apply_changes(log, snapshot_index, *_read_snapshot(paths[snapshot_index]))
        return _apply_changes(log, 0, {}, set()) if (log := read_log(directory)) else None
    except (ValueError, LookupError) as error:
        raise UnreadableLogError(directory, repr(error)) from None


def _read_snapshot(path: Path) -> tuple[_Members, set[int]]:
    """Return the members, and the ids of the removed ones."""
    checksum, snapshot = parse_message(path.read_bytes(), _SNAPSHOT_FILE_FIELDS)
    if google_crc32c.value(snapshot) != checksum:
        raise ValueError(f"the checksum of {path.name} does not match")
    store = json.loads(parse_message(snapshot, _SNAPSHOT_FIELDS)[0])
    directories = store["Root"]["Children"]["0"]["Children"]
    members = {
        int(name, 16): json.loads(entry["Children"]["raftAttributes"]["Value"])
        for name, entry in directories["members"]["Children"].items()
    }
    return members, {int(name, 16) for name in directories.get("removed_members", {}).get("Children", ())}


def _apply_changes(
    log: LogSummary, snapshot_index: int, members: _Members, removed_ids: set[int]
) -> LogState:
    """A learner that etcd refused stays in ``members``, which is harmless because it is never promoted."""
    voter_sets = [_select_voters(members)]
    for index, change in log.member_changes:
        if index <= snapshot_index:
            continue
        _, change_type, member_id, context = parse_message(change, _CHANGE_FIELDS)
        attributes = json.loads(context or b"{}")
        if change_type == _REMOVE_MEMBER:
            if members.pop(member_id, None) and index <= log.commit_index:
                removed_ids.add(member_id)
        elif change_type == _UPDATE_MEMBER:
            members.get(member_id, {})["peerURLs"] = attributes["peerURLs"]
        elif attributes.get("isPromote"):
            members.get(member_id, {})["isLearner"] = False
        else:
            members.setdefault(member_id, attributes)
        if index <= log.commit_index:
            voter_sets.clear()
        voter_sets.append(_select_voters(members))
    if not voter_sets[-1]:
        raise ValueError("neither a snapshot file nor the log lists the voters")
    membership = LogMembership(
        cluster_id=log.cluster_id,
        member_id=log.member_id,
        voter_sets=tuple(voter_sets),
        removed_ids=frozenset(removed_ids),
        ends_with_change=any(index == log.position[1] for index, _ in log.member_changes),
        term=log.term,
    )
    return LogState(log.position, membership)


def _select_voters(members: _Members) -> VoterSet:
    return {
        derive_client_url(attributes["peerURLs"][0]): member_id
        for member_id, attributes in members.items()
        if not attributes.get("isLearner")
    }
