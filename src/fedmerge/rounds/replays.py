"""The records of replays on the cluster. Any node starts one, and the coordinator runs it."""

import uuid

from fedmerge.merge.algorithms import get_algorithm
from fedmerge.protocol.operator_messages import ReplayStatus
from fedmerge.rounds.keys import REPLAY_PREFIX, FederationKeys
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.versions import read_merged_version


async def start_replay(transaction: Transaction, name: str, version: int) -> ReplayStatus:
    key = FederationKeys(name).get_replay_key(version)
    manifest = await read_merged_version(transaction, name, version)
    get_algorithm(manifest.algorithm_version)  # Refuses a version that this release lacks.
    replay = await transaction.read_record(key)
    if replay is None or replay.state != "running":
        replay = ReplayStatus(
            replay_id=uuid.uuid4().hex,
            version=version,
            state="running",
            expected_digest=manifest.model_digest,
        )
        transaction.put_record(key, replay)
    return replay


async def list_running_replays(repository: Repository) -> dict[str, tuple[str, int]]:
    """Return the federation name and the version of each running replay, by replay id."""
    names = set(await repository.list_federation_names())  # The listing keeps a deleted federation's replays.
    return {
        replay.replay_id: (path.partition("/")[0], replay.version)
        for path, replay in (await repository.list_records(REPLAY_PREFIX, ReplayStatus)).items()
        if replay.state == "running" and path.partition("/")[0] in names
    }


async def finish_replay(
    transaction: Transaction, name: str, version: int, replay_id: str, outcome: dict[str, object]
) -> None:
    key = FederationKeys(name).get_replay_key(version)
    replay = await transaction.read_record(key)
    if replay is not None and replay.replay_id == replay_id and replay.state == "running":
        transaction.put_record(key, replay.model_copy(update=outcome))
        transaction.delete_record(FederationKeys(name).get_attempts_key(replay_id))
