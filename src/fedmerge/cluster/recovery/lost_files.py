"""Finds the versions whose chunks are gone, as when the data directories are older than the commit logs."""

from fedmerge.cluster.recovery.plan import RecoveryPlan
from fedmerge.errors import NotFoundError
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.versions import read_version
from fedmerge.storage.object_index import read_entry


async def find_usable_version(
    repository: Repository, plan: RecoveryPlan, federation: Federation
) -> int | None:
    """Return the latest version that is neither withdrawn nor certainly lost, or else the latest one."""
    silent_names = {node.name for node in plan.list_nodes() if node.is_member} - plan.reports.keys()

    async def is_object_lost(object_id: str) -> bool:
        try:
            stored_object = (await read_entry(repository.store, object_id)).stored_object
        except NotFoundError:
            return True
        return any(
            silent_names.isdisjoint(holders)
            and not any(f"{object_id}.{index}" in report.replica_names for report in plan.reports.values())
            for index, holders in enumerate(stored_object.replicas)
        )

    numbers = federation.list_version_numbers()
    for number in reversed(numbers):
        if federation.get_version_status(number) != "withdrawn":
            version = await read_version(repository, federation.name, number)
            source_ids = version.model_layout.source_ids if version.model_layout else ()
            if not any([await is_object_lost(key) for key in {*version.object_ids.values(), *source_ids}]):
                return number
    return max(numbers, default=None)
