"""Recovery from the permanent loss of a majority of the voters."""

import asyncio
import time
from contextlib import suppress

from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import build_resume_command, get_member_directory, run_member
from fedmerge.cluster.etcd.roster import RosterUpdater
from fedmerge.cluster.etcd.wal import read_log_position
from fedmerge.cluster.locking import lock_directory
from fedmerge.errors import ConflictError, FedmergeError
from fedmerge.metadata.etcd import EtcdStore
from fedmerge.node.config import NodeConfig
from fedmerge.rounds.recovery import recover_federations
from fedmerge.rounds.repository import Repository

_POLL_INTERVAL_SECONDS = 0.2


async def force_single_voter(config: NodeConfig) -> None:
    """Make the stopped node the only voter. Writes that its log lacks are lost."""
    if config.etcd_url is None or read_log_position(get_member_directory(config)) is None:
        raise ConflictError("no_etcd_log", f"Node {config.name} has no etcd log. Restore a backup instead.")
    with lock_directory(config.data_directory):
        async with config.create_etcd_gateway() as gateway:
            client = MemberClient(gateway)
            if quorum_url := await client.find_quorum(config.load_roster().voters):
                raise ConflictError(
                    "quorum_exists", f"The voter {quorum_url} has a quorum; nothing to force."
                )
            roster_updater = RosterUpdater(config, client, EtcdStore(gateway))
            repository = Repository(EtcdStore(gateway), time.time)
            async with run_member([*build_resume_command(config), "--force-new-cluster"]) as process:
                while process.returncode is None:
                    with suppress(FedmergeError):
                        await client.write_barrier(config.etcd_url)
                        await roster_updater.refresh(config.etcd_url)
                        await recover_federations(repository, "quorum_forced", node=config.name)
                        return
                    await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                raise FedmergeError("etcd_failed", f"etcd exited with status {process.returncode}.")
