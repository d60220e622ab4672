"""Recovery from the permanent loss of a majority of the voters."""

import time
from contextlib import closing

from fedmerge.cluster.etcd import forced_start
from fedmerge.cluster.etcd.log_membership import read_log_state
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import build_private_command, get_member_directory, run_member
from fedmerge.cluster.etcd.voter_list import VoterListUpdater
from fedmerge.cluster.etcd.wal import write_commit_index
from fedmerge.cluster.locking import lock_directory
from fedmerge.cluster.recovery.loading import RESTORE_MARKER_KEY, read_snapshot
from fedmerge.cluster.recovery.plan import RecoveryRequest, plan_recovery
from fedmerge.cluster.recovery.procedure import RecoveryReport, recover_metadata
from fedmerge.errors import ConflictError
from fedmerge.metadata.commit_log import LogWriter, delete_log, mark_incomplete
from fedmerge.metadata.etcd import EtcdStore
from fedmerge.metadata.etcd_gateway import EtcdGateway
from fedmerge.metadata.snapshots import Snapshot
from fedmerge.node.commit_log.peers import get_log_directory
from fedmerge.node.config import NodeConfig


async def force_single_voter(config: NodeConfig, source_name: str | None = None) -> RecoveryReport:
    """Make the stopped node the only voter, with the commit logs' later writes. The call can be repeated."""
    directory = get_member_directory(config)
    missing_log_error = ConflictError(
        "no_etcd_log",
        f"Node {config.name} has no etcd log of a voter. Use another node, or restore a backup.",
    )
    if config.candidate_url is None or not directory.exists():
        raise missing_log_error
    with lock_directory(config.data_directory):
        log = read_log_state(directory)
        if log is None or log.membership.member_id not in log.membership.voter_sets[-1].values():
            raise missing_log_error
        command, url = build_private_command(config, directory)
        async with EtcdGateway(config.tls.create_client_context(), lambda: [url]) as gateway:
            client, store = MemberClient(gateway), EtcdStore(gateway)
            updater = VoterListUpdater(config, client, store)
            updater.known_voters.add_urls(log.membership.voter_sets[-1])
            if quorum_url := await client.find_quorum(updater.known_voters.list_urls()):
                raise ConflictError(
                    "quorum_exists", f"The voter {quorum_url} has a quorum; nothing to force."
                )
            forced_start.mark_unfinished(config)
            # etcd drops the entries above the stored commit index, which it does not sync. Its database can
            # already hold their writes, and voters that later replay the log would then differ from it.
            write_commit_index(directory, log.position[1])
            async with run_member([*command, "--force-new-cluster"]) as process:
                await client.wait_for_quorum(url, process)
                await updater.refresh(url)
                report = await _recover_metadata(config, store, source_name)
        forced_start.mark_finished(config)
        return report


async def _recover_metadata(config: NodeConfig, store: EtcdStore, source_name: str | None) -> RecoveryReport:
    """After an interruption, the store is partly recovered, and the commit log has its earlier state."""
    stored = None if await store.get(RESTORE_MARKER_KEY) else await read_snapshot(store, time.time())
    if stored is None and source_name == "etcd":
        source_name = f"log:{config.name}"
    plan = await plan_recovery(config, RecoveryRequest("etcd", stored, source_name))
    if plan.snapshot is stored:
        _replace_log(config, plan.snapshot, is_original=config.name not in plan.missing_logs)
    return await recover_metadata(store, config, plan, "quorum_forced", node=config.name)


def _replace_log(config: NodeConfig, snapshot: Snapshot, is_original: bool) -> None:
    """A lost log can have had commits that the node's etcd lacks, so its replacement proves nothing."""
    directory = get_log_directory(config)
    if not is_original:
        delete_log(directory)
    with closing(LogWriter(directory)) as writer:
        if not is_original:
            mark_incomplete(directory)
        writer.append_changes(snapshot.entries, snapshot.revision, replaces_all=True)
