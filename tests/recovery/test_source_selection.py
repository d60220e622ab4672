"""``select_source`` on all subsets and orders of the sources of simulated histories.

The oracle compares sets of commits, which the function does not see.
"""

import random
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from itertools import combinations, count, permutations

import pytest

from fedmerge.cluster.recovery.sources import Divergence, Selection, Source, select_source
from fedmerge.membership.records import NodeRecord
from fedmerge.metadata.keys import get_audit_key
from fedmerge.metadata.snapshots import Ancestor, Epoch, Snapshot
from fedmerge.metadata.store import Entry
from fedmerge.protocol.operator_messages import AuditEntry
from fedmerge.rounds.recovery.ancestry import StateSummary

NODE_NAMES = ("a", "b", "c")
NODES = tuple(
    NodeRecord(name=name, host=name, url="", peer_url="", disk_id=name, feature_version=1)
    for name in NODE_NAMES
)


def create_source(kind, epoch, revision, commits=(), nodes=NODES, node_name=""):
    """Each commit has an audit entry."""
    audit_keys = frozenset(map(str, commits))
    digest = None if kind == "log" else repr(sorted(audit_keys))
    state = StateSummary(epoch, revision, 0.0, audit_keys, {}, digest)
    return Source(kind, state, nodes, 2, node_name, is_original=kind == "log")


def create_logs(epoch, revision, commits=(), nodes=NODES):
    return [create_source("log", epoch, revision, commits, nodes, name) for name in NODE_NAMES]


def create_child(parent, number, is_complete=False, abandoned_numbers=()):
    state = parent.state
    ancestor = Ancestor(
        number=state.epoch.number,
        revision=state.revision,
        digest=repr(sorted(state.audit_keys)),
        is_complete=is_complete,
    )
    ancestors = (*state.epoch.ancestors, ancestor)
    return Epoch(number=number, ancestors=ancestors, abandoned_numbers=abandoned_numbers)


@dataclass
class Site:
    """Three machines. ``commits`` are the confirmed ones of the cluster that they last ran."""

    epoch: Epoch = field(default_factory=Epoch)
    revision: int = 1
    commits: frozenset = frozenset()
    started_names: frozenset = frozenset()
    logs: dict = field(default_factory=dict)

    def create_source(self, kind, node_name=""):
        nodes = [
            node.model_copy(update={"is_restored": node.name not in self.started_names}) for node in NODES
        ]
        return create_source(kind, self.epoch, self.revision, self.commits, nodes, node_name)

    def confirm_commit(self, commit_id, node_names):
        self.revision += 1
        self.commits |= {str(commit_id)}
        self.started_names |= set(node_names)
        self.logs |= {name: self.create_source("log", name) for name in node_names}


def simulate_history(generator):
    """Return the sites, and copies of their states. Each recovery uses any of the sources that exist then."""
    ids, sites = count(1), [Site(), Site()]
    sites[0].confirm_commit(next(ids), NODE_NAMES)
    copies = [sites[0].create_source("backup")]
    for _ in range(14):
        site, action = generator.choice(sites), generator.choice(["commit", "commit", "copy", "recover"])
        node_names = generator.sample(NODE_NAMES, generator.choice([2, 3]))
        if action == "recover" or not site.logs:
            logs = generator.sample(list(site.logs.values()), generator.randint(0, len(site.logs)))
            result = select_source(sources := [generator.choice(copies), *logs])
            if isinstance(result, Divergence):
                result = select_source(sources, generator.choice(result.branches).name)
            site.epoch = create_child(result.source, next(ids), result.is_complete)
            site.revision, site.started_names = 1, frozenset()
            site.commits = result.source.state.audit_keys | {
                f"{'recovery' if result.is_complete else 'loss'} {site.epoch.number}"
            }
        if action == "copy":
            copies.append(site.create_source(generator.choice(["backup", "archive"])))
        if action != "copy" or not site.started_names:
            site.confirm_commit(next(ids), node_names)
    return sites, copies


def has_commits_of(source, other):
    """After a loss, a state that has not been archived since can be that of a trial restore."""
    later_commits = source.state.audit_keys - other.state.audit_keys
    may_be_trial = other.kind == "archive" and any(key.startswith("loss") for key in later_commits)
    return other.state.audit_keys <= source.state.audit_keys and not may_be_trial


def check_result(result, sources, site):
    def list_lacking_sources(source):
        return [other for other in sources if not has_commits_of(source, other)]

    if isinstance(result, Divergence):
        assert all(map(list_lacking_sources, sources))
        for source in sources:
            assert any(has_commits_of(branch, source) for branch in result.branches)
        for branch in result.branches:
            selection = select_source(sources, branch.name)
            assert (selection.source, selection.is_complete) == (branch, False)
            assert all(other in selection.discarded for other in list_lacking_sources(branch))
    else:
        assert not list_lacking_sources(result.source) and not result.discarded
        assert not result.is_complete or result.source.state.audit_keys == site.commits


def test_selected_source_has_every_commit_of_the_others_and_is_complete_only_with_all_confirmed_ones():
    outcomes = set()
    for seed in range(60):
        sites, copies = simulate_history(random.Random(seed))
        for site in sites:
            bases = {source.kind: source for source in copies}
            available = [*site.logs.values(), *bases.values()]
            for source_count in range(1, len(available) + 1):
                for sources in combinations(available, source_count):
                    result = select_source(sources)
                    check_result(result, sources, site)
                    assert all(select_source(ordered) == result for ordered in permutations(sources))
                    outcomes.add(isinstance(result, Selection) and result.is_complete + 1)
            if len(site.logs) == 3:  # The logs of one site alone always suffice, unless one is abandoned.
                result = select_source(list(site.logs.values()))
                assert isinstance(result, Divergence) or result.is_complete
    assert outcomes == {False, 1, 2}


def test_backup_of_an_idle_cluster_equals_the_state_that_was_recovered_at_a_lower_revision():
    child = create_child(create_source("backup", Epoch(), 10, "xy"), 5, is_complete=True)
    logs = create_logs(child, 3, "xyz")
    assert select_source([create_source("backup", Epoch(), 99, "xy"), *logs]).is_complete
    assert isinstance(select_source([create_source("backup", Epoch(), 99, "xyw"), *logs]), Divergence)


@pytest.mark.parametrize("options", [{"is_complete": True}, {"abandoned_numbers": (0,)}])
def test_log_that_an_earlier_recovery_has_settled_is_dropped_but_never_a_backup(options):
    logs = create_logs(create_child(create_source("backup", Epoch(), 10, "x"), 5, **options), 3, "xz")[:2]
    assert select_source([*logs, create_source("log", Epoch(), 11, "xy", node_name="c")]).is_complete
    assert isinstance(select_source([*logs, create_source("backup", Epoch(), 11, "xy")]), Divergence)


@pytest.mark.parametrize(("kind", "expected"), [("backup", False), ("archive", False), ("etcd", True)])
def test_logs_that_lack_a_command_of_a_backup_or_an_archive_are_outdated(kind, expected):
    selection = select_source([create_source(kind, Epoch(), 20, "xy"), *create_logs(Epoch(), 10, "x")])
    assert (selection.source.kind, selection.is_complete) == (kind, expected)
    assert expected or selection.required_log_count == 0


def test_logs_of_a_trial_restore_do_not_replace_an_archive_that_has_not_changed():
    archive = create_source("archive", Epoch(), 10, "x")
    assert isinstance(select_source([archive, *create_logs(create_child(archive, 5), 3, "xz")]), Divergence)
    assert select_source([archive, *create_logs(create_child(archive, 5, True), 3, "xz")]).is_complete


def test_logs_prove_nothing_while_a_node_has_a_release_without_one():
    nodes = (*NODES[:2], NODES[2].model_copy(update={"feature_version": 0}))
    selection = select_source(create_logs(Epoch(), 10, "x", nodes)[:2])
    assert (selection.is_complete, selection.required_log_count) == (False, 0)


def test_recovery_after_which_no_node_has_started_is_repeated_from_later_logs():
    child = create_child(create_source("etcd", Epoch(), 10, "x"), 5)
    nodes = [node.model_copy(update={"is_restored": True}) for node in NODES]
    unstarted, logs = create_source("etcd", child, 30, "xz", nodes), create_logs(Epoch(), 20, "xy")
    selection = select_source([unstarted, *logs])
    assert (selection.source.kind, selection.is_complete) == ("log", True)
    assert isinstance(select_source([replace(unstarted, nodes=NODES), *logs]), Divergence)


@pytest.mark.parametrize(
    ("log_epoch", "backup_revision"),
    [(Epoch(number=5), 10), (Epoch(), 0)],
    ids=["no_ancestor", "no_revision"],
)
def test_records_decide_where_an_earlier_release_has_recorded_no_ancestry(log_epoch, backup_revision):
    logs = create_logs(log_epoch, 3, "xz")
    assert select_source([create_source("backup", Epoch(), backup_revision, "x"), *logs]).is_complete
    diverged = create_source("backup", Epoch(), backup_revision, "xy")
    assert isinstance(select_source([diverged, *logs]), Divergence)


def test_backup_whose_audit_entry_has_moved_to_a_history_page_has_not_diverged():
    key, entry = get_audit_key("a"), AuditEntry(time=datetime.fromtimestamp(0, UTC), action="inputs_pruned")
    snapshot = Snapshot({key.path: Entry(key.path, key.encode_record(entry), 1)}, 10, 0.0)
    backup = Source("backup", StateSummary.from_snapshot(snapshot), NODES, 2)
    assert isinstance(select_source([backup, *create_logs(Epoch(number=5), 3, "z")]), Selection)


@pytest.mark.parametrize(
    ("action", "page_time", "expected"),
    [
        ("version_approved", 3.0, Selection),
        ("version_approved", 1.0, Divergence),
        ("version_approved", 0.0, Divergence),
        ("member_removed", 3.0, Divergence),
    ],
)
def test_logs_may_lack_only_a_routine_audit_entry_that_precedes_their_last_page(action, page_time, expected):
    key, entry = get_audit_key("a"), AuditEntry(time=datetime.fromtimestamp(2, UTC), action=action)
    snapshot = Snapshot({key.path: Entry(key.path, key.encode_record(entry), 1)}, 10, 0.0)
    backup = Source("backup", StateSummary.from_snapshot(snapshot), NODES, 2)
    logs = create_logs(Epoch(number=5), 3, "z")
    logs = [replace(log, state=replace(log.state, page_time=page_time)) for log in logs]
    assert isinstance(select_source([backup, *logs]), expected)


def test_epoch_without_ancestors_is_stored_as_in_release_0_4_0():
    assert Epoch(cluster_id="a").model_dump() == {"cluster_id": "a", "number": 0}
