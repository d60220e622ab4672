"""Converts stored data once the cluster's feature version has risen. The coordinator runs this."""

import logging
from collections.abc import Awaitable, Callable

from fedmerge.formats.schema import StoredRecord
from fedmerge.membership.features import get_feature_version, require_upgraded
from fedmerge.membership.records import read_guarded_records
from fedmerge.metadata.keys import FEATURE_2_MARKER, FORMAT_MARKER_NAME, STORAGE_FORMAT_VERSION, Key
from fedmerge.metadata.store import Put
from fedmerge.node.context import NodeContext
from fedmerge.rounds.repository import Transaction

logger = logging.getLogger(__name__)

Migration = Callable[[NodeContext], Awaitable[None]]
"""It runs beside requests, and can be repeated after an interruption. Readers accept the data before it."""


async def _exclude_earlier_releases(node: NodeContext) -> None:
    """An earlier release would drop the fields and misread the records that it does not know."""

    async def write_marker(transaction: Transaction) -> None:
        require_upgraded(await read_guarded_records(node.repository.store, transaction), "its data", 2)
        entry = await transaction.read_entry(FORMAT_MARKER_NAME)
        if entry and entry.value == str(STORAGE_FORMAT_VERSION).encode():
            transaction.include_operations([], [Put(FORMAT_MARKER_NAME, FEATURE_2_MARKER)])

    await node.repository.run_transaction(write_marker)


MIGRATIONS: dict[int, Migration] = {
    1: lambda node: node.specs.reduce_earlier_specs(),
    2: _exclude_earlier_releases,
}
"""By the feature version that permits each."""


class MigrationProgress(StoredRecord):
    """The migrations up to ``feature_version`` have finished."""

    feature_version: int = 0


PROGRESS_KEY = Key("migrations", MigrationProgress)


async def run_migrations(node: NodeContext) -> None:
    """A node that returns to an earlier release writes the earlier forms, so it lowers the progress."""
    progress = await node.repository.read_record(PROGRESS_KEY) or MigrationProgress()
    if (feature_version := get_feature_version(node.membership.list_nodes())) == progress.feature_version:
        return
    for required_version, migrate_data in sorted(MIGRATIONS.items()):
        if progress.feature_version < required_version <= feature_version:
            await migrate_data(node)

    async def write_progress(transaction: Transaction) -> None:
        transaction.put_record(PROGRESS_KEY, progress.model_copy(update={"feature_version": feature_version}))

    await node.repository.run_transaction(write_progress)
    logger.info("The cluster has feature version %d", feature_version)
