"""Selects the source that a recovery continues from, and decides whether it has every confirmed commit.

Every function is pure. A higher epoch is not a later state: a source is selected only if it continues all
others, or if the operator names it.

A node confirms a commit only when ``get_required_log_count`` logs have it. So if fewer logs than that are
missing, one of the others has it, and so has the latest of them. That log also names every node that can have
confirmed anything, because the addition of a node is a confirmed commit too.

After a recovery, one node can confirm commits alone. The other logs do not show that, so the recovery marks
them as superseded. A later recovery that has no log of the marked epoch then needs every log. If no other
log can be marked, ``commit_log.unreached_nodes`` defers the commands.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Literal

from fedmerge.membership.features import is_upgraded
from fedmerge.membership.records import NodeRecord
from fedmerge.rounds.recovery.ancestry import StateSummary

SourceKind = Literal["backup", "archive", "etcd", "log"]


@dataclass(frozen=True)
class Source:
    """A state with its ``nodes``. The kind ``etcd`` is the store of a forced quorum's survivor.

    ``node_name``, ``is_original`` and ``superseding_epoch`` describe a commit log. ``required_log_count``
    logs had each commit that this state confirmed.
    """

    kind: SourceKind
    state: StateSummary
    nodes: Sequence[NodeRecord]
    required_log_count: int
    node_name: str = ""
    is_original: bool = False
    superseding_epoch: int = 0

    @property
    def name(self) -> str:
        """The value of ``--continue-from`` that selects it."""
        return f"log:{self.node_name}" if self.kind == "log" else self.kind

    @property
    def is_explicit(self) -> bool:
        """Whether the operator has passed it to the command."""
        return self.kind in ("backup", "archive")

    @property
    def is_unstarted(self) -> bool:
        """Whether it is the result of a recovery after which no node has started."""
        return self.kind == "etcd" and all(node.is_restored for node in self.nodes)


@dataclass(frozen=True)
class Selection:
    """``source`` lacks commits of the ``discarded`` sources.

    Any other confirmed commit that it lacks is in ``required_log_count`` logs of the nodes ``missing_logs``.
    If that count is 0, no log can prove anything.
    """

    source: Source
    discarded: tuple[Source, ...]
    missing_logs: frozenset[str]
    required_log_count: int

    @property
    def is_complete(self) -> bool:
        return not self.discarded and len(self.missing_logs) < self.required_log_count

    def reject_proof(self) -> "Selection":
        """Return the selection in which no log counts, now or when its node starts."""
        member_names = frozenset(node.name for node in self.source.nodes if node.is_member)
        return Selection(self.source, self.discarded, member_names, 0)


@dataclass(frozen=True)
class Divergence:
    """No source continues all others. ``branches`` has the latest source of each history."""

    branches: tuple[Source, ...]


def select_source(sources: Collection[Source], selected_name: str | None = None) -> Selection | Divergence:
    """Select the source that continues all ``sources``, or the one with ``selected_name``.

    The result does not depend on the order of ``sources``, which must not be empty.
    """
    ordered = sorted(sources, key=_get_rank, reverse=True)
    if selected_name is not None:
        return _assess_logs(next(source for source in ordered if source.name == selected_name), ordered)
    for candidate in ordered:
        if all(_replaces_source(candidate, other) for other in ordered):
            return _assess_logs(candidate, ordered)
    branches: list[Source] = []
    for source in ordered:
        if not any(_replaces_source(branch, source) for branch in branches):
            branches.append(source)
    return Divergence(tuple(branches))


def _get_rank(source: Source) -> tuple[bool, tuple[int, int], bool, str]:
    """Order sources that continue each other. A log is last among equal states: it needs a download."""
    return not source.is_unstarted, source.state.position, source.kind != "log", source.name


def _replaces_source(source: Source, other: Source) -> bool:
    """Whether a recovery from ``source`` may drop ``other`` without the operator's decision."""
    epoch, other_epoch = source.state.epoch, other.state.epoch
    if other.kind == "archive" and other_epoch.number not in epoch.list_lossless_numbers():
        return False  # A trial restore continues it too. A real one takes it over, with a new snapshot.
    if source.state.continues_state(other.state):
        return True
    if other.is_explicit:
        return False
    if other.is_unstarted and other_epoch.ancestors and epoch.number not in other_epoch.abandoned_numbers:
        parent = other_epoch.ancestors[-1]  # The recovery from it is repeated.
        return epoch.number == parent.number and source.state.revision >= parent.revision
    # After a complete recovery, the later commits of its parent epoch are unconfirmed ones.
    ancestor = epoch.find_ancestor(other_epoch.number)
    return bool(ancestor and ancestor.is_complete) or other_epoch.number in epoch.abandoned_numbers


def _assess_logs(source: Source, sources: Sequence[Source]) -> Selection:
    """A log proves where its node's commits end only if it belongs to the history of ``source``."""
    discarded = tuple(other for other in sources if not _replaces_source(source, other))
    members = {node.name: node for node in source.nodes if node.is_member}
    logs, epoch = [other for other in sources if other.kind == "log"], source.state.epoch
    originals = [log for log in logs if log.is_original and log.node_name in members]
    current_logs = [log for log in originals if log.state.epoch.number == epoch.number]
    proving_names = {log.node_name for log in current_logs}
    if current_logs:  # Otherwise other machines can have served under the same names.
        proving_names.update(log.node_name for log in originals if members[log.node_name].is_restored)
    missing_logs = frozenset(members.keys() - proving_names)
    is_superseded = any(log.superseding_epoch > epoch.number for log in logs)
    selection = Selection(source, discarded, missing_logs, 1 if is_superseded else source.required_log_count)
    # A survivor's etcd can be ahead of all logs by a commit that nobody has confirmed.
    is_ahead = source.is_explicit and not any(log.state.has_records_of(source.state) for log in current_logs)
    # A node of a release without a log confirms commits that no log has.
    has_logs = is_upgraded(members[name] for name in missing_logs if not members[name].is_restored)
    if discarded or not has_logs or (is_ahead and selection.is_complete) or not members:
        return selection.reject_proof()
    return selection
