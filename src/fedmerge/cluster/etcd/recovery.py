"""Recovery from the permanent loss of a majority of the voters."""

import time

from fedmerge.cluster import recovery
from fedmerge.cluster.etcd import forced_start
from fedmerge.cluster.etcd.log_membership import read_log_state
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import build_private_command, get_member_directory, run_member
from fedmerge.cluster.etcd.voter_list import VoterListUpdater
from fedmerge.cluster.etcd.wal import write_commit_index
from fedmerge.cluster.locking import lock_directory
from fedmerge.cluster.storage_format import ensure_formats
from fedmerge.errors import ConflictError
from fedmerge.metadata.etcd import EtcdStore
from fedmerge.metadata.etcd_gateway import EtcdGateway
from fedmerge.node.config import NodeConfig
from fedmerge.rounds.recovery import begin_recovery, recover_federations
from fedmerge.rounds.repository import Repository


async def force_single_voter(config: NodeConfig) -> recovery.RecoveryReport:
    """Make the stopped node the only voter. Writes that its log lacks are lost. The call can be repeated."""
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
            recovery_id = forced_start.mark_unfinished(config)
            # etcd drops the entries above the stored commit index, which it does not sync. Its database can
            # already hold their writes, and voters that later replay the log would then differ from it.
            write_commit_index(directory, log.position[1])
            async with run_member([*command, "--force-new-cluster"]) as process:
                await client.wait_for_quorum(url, process)
                await updater.refresh(url)
                report = await _recover_metadata(config, Repository(store, time.time), recovery_id)
        forced_start.mark_finished(config)
        return report


async def _recover_metadata(
    config: NodeConfig, repository: Repository, recovery_id: str
) -> recovery.RecoveryReport:
    """The survivor's log is as recent as a revocation record, so its tokens stay valid without one."""
    await ensure_formats(repository.store, config)
    records = await recovery.collect_records(config, repository)
    await begin_recovery(repository, recovery_id)
    await recovery.recover_nodes(repository, records)
    await recovery.repeat_revocations(repository, records)
    min_numbers = recovery.compute_min_numbers(records, repository.get_time())
    await recover_federations(
        repository, recovery.select_snapshots(records), min_numbers, "quorum_forced", node=config.name
    )
    await recovery.request_orphan_deletion(repository, records)
    lost_names = await recovery.record_lost_federations(repository, records, recovery_id)
    return await recovery.create_report(repository, records, lost_names)
