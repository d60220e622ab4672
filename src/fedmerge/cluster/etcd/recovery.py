"""Recovery from the permanent loss of a majority of the voters."""

import asyncio
import time
from contextlib import suppress

from fedmerge.cluster import recovery
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import build_resume_command, get_member_directory, run_member
from fedmerge.cluster.etcd.voter_list import VoterListUpdater
from fedmerge.cluster.etcd.wal import read_log_position, write_commit_index
from fedmerge.cluster.locking import lock_directory
from fedmerge.cluster.storage_format import ensure_formats
from fedmerge.errors import ConflictError, FedmergeError
from fedmerge.metadata.etcd import EtcdStore
from fedmerge.node.config import NodeConfig
from fedmerge.rounds.recovery import recover_federations
from fedmerge.rounds.repository import Repository

_POLL_INTERVAL_SECONDS = 0.2


async def force_single_voter(config: NodeConfig) -> recovery.RecoveryReport:
    """Make the stopped node the only voter. Writes that its log lacks are lost."""
    directory = get_member_directory(config)
    if config.etcd_url is None or read_log_position(directory) is None:
        raise ConflictError("no_etcd_log", f"Node {config.name} has no etcd log. Restore a backup instead.")
    with lock_directory(config.data_directory):
        async with config.create_etcd_gateway() as gateway:
            client = MemberClient(gateway)
            if quorum_url := await client.find_quorum(config.load_voter_list().voters):
                raise ConflictError(
                    "quorum_exists", f"The voter {quorum_url} has a quorum; nothing to force."
                )
            # etcd drops the entries above the stored commit index, which it does not sync. Its database can
            # already hold their writes, and voters that later replay the log would then differ from it.
            position = read_log_position(directory)
            assert position is not None
            write_commit_index(directory, position[1])
            voter_list_updater = VoterListUpdater(config, client, EtcdStore(gateway))
            repository = Repository(EtcdStore(gateway), time.time)
            async with run_member([*build_resume_command(config), "--force-new-cluster"]) as process:
                while process.returncode is None:
                    with suppress(FedmergeError):
                        await client.write_barrier(config.etcd_url)
                        await voter_list_updater.refresh(config.etcd_url)
                        return await _recover_metadata(config, repository)
                    await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                raise FedmergeError("etcd_failed", f"etcd exited with status {process.returncode}.")


async def _recover_metadata(config: NodeConfig, repository: Repository) -> recovery.RecoveryReport:
    """The survivor's log is as recent as a revocation record, so its tokens stay valid without one."""
    await ensure_formats(repository.store, config)
    records = await recovery.collect_records(config, repository)
    await recovery.repeat_revocations(repository, records)
    await recover_federations(
        repository, recovery.select_snapshots(records), "quorum_forced", node=config.name
    )
    return await recovery.create_report(repository, records)
